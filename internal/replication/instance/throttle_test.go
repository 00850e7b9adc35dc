package instance

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/commit"
)

func TestARescuerDoesFewOrdersAtOnceAndGetsPastThoseThatHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const orders = 264
		places, disk := make(throttle, ordersAtOnce), make(chan struct{})
		var begun atomic.Int32
		expect := func(want int32, when string) {
			if synctest.Wait(); begun.Load() != want {
				t.Errorf("%d orders have begun %s, not %d", begun.Load(), when, want)
			}
		}
		for range orders {
			go places.do(func() {
				begun.Add(1)
				<-disk
			})
		}
		expect(ordersAtOnce, "at first")
		time.Sleep(orderPatience)
		expect(2*ordersAtOnce, "when the first hang")
		close(disk)
		expect(orders, "when the disk works again")
	})
}

func TestARescuerThatKeepsFailingIsStartedEverMoreSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var starts atomic.Int32
		r := rescuer{start: func(*os.File) (func(), error) {
			starts.Add(1)
			return nil, unix.EAGAIN
		}}
		go r.do(commit.RescueOrder{})
		time.Sleep(time.Minute)
		if n := starts.Load(); n < 10 || n > 20 {
			t.Errorf("it was started %d times in a minute", n)
		}
		r.deliver(rescueMessage{Number: 1})
		time.Sleep(time.Minute)
	})
}
