package sim_test

import (
	"path"
	"reflect"
	"runtime"
	"testing"
)

// A chip of the simulator syncs each entry unless it is told otherwise, as one on many hosts does. These scripts hold on one host too,
// where only output waits for a sync. begin knows them by this test's name.
func TestScriptsWithTheGate(t *testing.T) {
	t.Parallel()
	for _, test := range []func(*testing.T){
		TestIdleChipIsSilent, TestTimerOutlivesHungLeader, TestMinorityStops, TestMinorityStopsAfterPause,
		TestRollCallSlowerThanItsLeaseStillCounts, TestMajorityOfSmallChipCarriesOn, TestOldDiskDoesNotVote, TestFullDiskStopsOneReplica,
		TestCheckpointRotsUnderRunningInstances, TestLostHistoryHalts, TestDivergenceHalts, TestStoppingInTurnIsNoTakeover,
		TestBusyKernelIsHandedBack, TestSlowNetworkCausesNoTakeover, TestSilentClientExpires, TestDeadClientExpiresSoon,
		TestAJobThatWasJustConfirmedSurvives, TestAKeeperRejoinsBetweenTwoWindows, TestADeposedLeaderLosesNoJob, TestPausedKeepersRenewNoLease,
		TestDamageUnderARunningInstanceIsMended, TestALogIsMendedAtACleanStop, TestGoodFilesAreNotMended, TestALeaderWhoseDiskHangsIsTakenOver,
		TestAHaltedKernelIsSalvaged, TestReadsThatFailAtAStartLoseNothing, TestReadsThatFailInMidRunLoseNothing, TestABadSectorKeepsNobodyOut,
		TestFilesThatCannotBeOpenedKeepNobodyOut, TestDamagedFilesStayUntilTheyAreReplaced, TestADiskOfAnotherChipIsNotBelieved,
		TestADiskOfAHistoryThatWasGivenUpIsNotBelieved, TestAClientOfAHistoryThatWasGivenUpExpires, TestAClientThatOutlivesABackupHaltsNoKernel,
		TestARecoveryDoesWithoutAbsentSeats, TestARecoveryWaitsForASeatThatMayHaveTheOnlyCopy, TestARecoveryWaitsBesideAnEmptyDisk,
		TestAWinnerThatIsLeftOutKeepsItsDisk, TestABareMajorityRecoversByItsMemos, TestDetoursHideNoPartition, TestKeepersStandByWarm,
		TestAnAilingLeaderIsOustedWarm, TestMinorityAnswersNothingAfterManyPauses, TestMinorityStopsAfterManyPauses,
		TestDivergenceInTheLastWindowHalts, TestBackupTakesAnEarlierCheckpointFromASuccessor, TestRottenCheckpointThatAQuorumNeeds,
		TestZeroedTailsThatHideNothingAreRecovered,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[len(".Test"):], test)
	}
}
