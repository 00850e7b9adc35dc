package insight

// recent is a map that forgets what has not been used while some tens of thousands of other keys were.
// No call tells when the last copy of a descriptor is closed, or a futex is given up.
type recent[K comparable, V any] struct{ young, old map[K]V }

const generation = 1 << 15

func (r *recent[K, V]) get(key K) V {
	v, found := r.young[key]
	if !found {
		if v, found = r.old[key]; found {
			r.put(key, v)
		}
	}
	return v
}

func (r *recent[K, V]) put(key K, v V) {
	if r.young == nil || len(r.young) >= generation {
		r.young, r.old = map[K]V{}, r.young
	}
	r.young[key] = v
}

func (r *recent[K, V]) remove(key K) {
	delete(r.young, key)
	delete(r.old, key)
}

// obtain returns the record of a key, which is new if there was none.
func obtain[K comparable, V any](r *recent[K, *V], key K) *V {
	v := r.get(key)
	if v == nil {
		v = new(V)
		r.put(key, v)
	}
	return v
}

// lastOf drops the earlier half of a list that has grown to its bound.
func lastOf[T any](list []T, most int) []T {
	if len(list) < most {
		return list
	}
	return append([]T(nil), list[most/2:]...)
}
