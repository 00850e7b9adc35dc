// Package failpoint names deliberate bugs, which tests switch on to show that they can fail.
//
// The code of each bug is guarded by On. In an ordinary build On is always false, and the compiler removes that code.
// In a build with -tags failpoints, the environment says which are on:
//
//	ROOKERY_FAILPOINTS=DeliverTwice go test -tags failpoints -count=1 ./internal/replication/sim -run 'TestChaos$'
//
// To add one, declare its name here, guard the wrong behaviour with On, and give it a row in the plantedBugs of
// internal/kernel, internal/replication/sim or test. The row says which test must then fail, and how.
//
// A call of On counts against the inlining of its caller, and the code that it guards can make a variable escape.
// Where either matters, write Compiled && On(name), which the compiler drops before it decides those.
package failpoint

// A Name identifies a bug.
type Name string

const (
	// Tag is the build tag that compiles the bugs in.
	Tag = "failpoints"
	// Variable is the environment variable that lists those which are on, with commas between them.
	Variable = "ROOKERY_FAILPOINTS"
)
