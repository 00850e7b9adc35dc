package sim

type event struct {
	at     int64
	serial uint64
	do     func()
}

func (e *event) precedes(other *event) bool {
	return e.at < other.at || e.at == other.at && e.serial < other.serial
}

// eventQueue is a binary heap. container/heap would allocate twice for each event.
type eventQueue []event

func (q *eventQueue) push(e event) {
	*q = append(*q, e)
	heap, i := *q, len(*q)-1
	for ; i > 0 && e.precedes(&heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = e
}

func (q *eventQueue) pop() event {
	heap, n := *q, len(*q)-1
	first, last, i := heap[0], heap[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && heap[child+1].precedes(&heap[child]) {
			child++
		}
		if last.precedes(&heap[child]) {
			break
		}
		heap[i], i = heap[child], child
	}
	heap[i], heap[n] = last, event{}
	*q = heap[:n]
	return first
}
