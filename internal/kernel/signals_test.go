package kernel_test

import (
	"testing"

	"rookery/internal/replication/sim"
)

// TestSignalsThatRace runs the guest cases in which one kernel's news can overtake another's. On a real chip
// it seldom does.
func TestSignalsThatRace(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/signal.c")
	for _, name := range []string{
		"first_thread_is_preferred_to_one_at_the_home",
		"signal_that_the_first_thread_comes_to_block_goes_to_another",
		"id_of_a_thread_names_its_process",
		"no_call_takes_effect_once_the_parent_has_heard_of_a_stop",
		"stop_is_told_while_threads_come_and_go",
		"signal_to_all_reaches_processes_on_the_move",
		"no_thread_runs_once_the_parent_has_heard_of_a_stop",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 4, func(seed uint64) error { return communicate(guest, name, seed, int(seed)) })
		})
	}
}

// TestSleeperIsInItsQueue has the question about a thread's state race that thread's request to sleep.
func TestSleeperIsInItsQueue(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/proc.c")
	eachSeed(t, 4, func(seed uint64) error { return communicate(guest, "sleeper_is_in_its_queue", seed, int(seed)) })
}

// TestOrphanedGroups has the members of a group, and their parents, on different kernels.
func TestOrphanedGroups(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/process.c")
	names := []string{
		"orphaned_group_is_not_stopped_from_the_keyboard",
		"stopped_group_is_hung_up_when_it_is_orphaned",
		"stopped_group_with_another_tie_is_left_alone",
	}
	eachSeed(t, 6, func(seed uint64) error {
		return communicate(guest, names[int(seed)%len(names)], seed, int(seed)/len(names))
	})
}

func TestFiltersAndSequencesOutlastKernels(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/confine.c")
	names := []string{"filters_are_obeyed_everywhere", "a_filter_reaches_all_threads_or_none", "a_sequence_is_aborted", "openat2_confines_a_walk"}
	eachSeed(t, len(names), func(seed uint64) error { return communicate(guest, names[int(seed)%len(names)], seed, 1+3*int(seed)) })
}

// TestTracing has a tracer's requests race its tracees' news and moves, and the loss of kernels.
func TestTracing(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/ptrace.c")
	names := []string{
		"every_call_is_seen_once_while_both_move", "children_and_threads_are_followed", "exec_by_a_far_thread_takes_the_first_id",
		"a_process_on_the_move_is_attached", "a_stopped_process_is_listened_to", "a_tracer_that_ends_frees_or_kills",
		"a_process_shares_descriptors_and_directory", "memory_is_read_and_written",
	}
	eachSeed(t, len(names), func(seed uint64) error {
		return communicate(guest, names[int(seed)%len(names)], seed, int(seed)+int(seed)/len(names))
	})
}

func TestTracersReachForbiddenPages(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/ptrace.c")
	eachSeed(t, 3, func(seed uint64) error {
		return communicate(guest, "forbidden_pages_are_read_and_written", seed, int(seed))
	})
}

func TestForcedWritesChangeNoRights(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/ptrace.c")
	eachSeed(t, 4, func(seed uint64) error {
		return communicate(guest, "forced_writes_change_no_rights", seed, int(seed))
	})
}

func TestFailedAttachKeepsATracee(t *testing.T) {
	t.Parallel()
	guest := compile(t, "../../guest/tests/ptrace.c")
	eachSeed(t, 1, func(seed uint64) error { return communicate(guest, "an_attach_races_traceme", seed, int(seed)) })
}

func TestTheEndOfAGroupCostsEachMemberAFewSteps(t *testing.T) {
	const forFork, forTheRest = 10_000, 2000 // to ask all the others takes over 5,000
	expectCostOfWorkers(t, "testdata/group_end.c", 2000, forFork+forTheRest)
}

func TestALockCostsEachOfItsWaitersAFewSteps(t *testing.T) {
	const forFork, forTheRest = 10_000, 1000
	expectCostOfWorkers(t, "testdata/lock_herd.c", 2000, forFork+forTheRest)
}

func expectCostOfWorkers(t *testing.T, source string, workers, most uint64) {
	t.Parallel()
	const kernels = 2
	chip := sim.New(sim.Options{Kernels: kernels, Seed: 1, Unsynced: true, Factory: compile(t, source).factory(kernels, 0)})
	defer chip.Close()
	finish, err := startExpecting(chip, "")
	if err == nil {
		err = finish()
	}
	if err != nil {
		t.Fatal(err)
	}
	var steps uint64
	for _, n := range nodesOf(chip, kernels) {
		steps += n.Ticks - n.Counters.Instructions
	}
	if each := steps / workers; each > most {
		t.Errorf("each of %d workers has cost the kernels %d ticks", workers, each)
	}
}
