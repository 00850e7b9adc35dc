package instance

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
