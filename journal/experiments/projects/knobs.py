"""After ../a-builds-path/probe.py: lets a file beside the log say, while the chip runs, how many turns there are, and which computations are humble."""
def sub(f, a, b):
    s = open(f).read(); assert a in s, (f, a); open(f, 'w').write(s.replace(a, b, 1))
def knob(package, name):
    open(f'internal/replication/{package}/knob{name}.go', 'w').write(f'package {package}\nimport ("os";"strings";"time")\nvar knob{name} int\n'
        f'func init() {{ go func() {{ for {{ b, _ := os.ReadFile(os.Getenv("DBGLOG")+".knobs"); knob{name} = strings.Count(string(b), "{name[0]}"); time.Sleep(time.Second) }} }}() }}\n')
knob('replica', 'HUMBLE'); knob('cores', 'SPARE')
sub('internal/replication/replica/engine.go', 'return p.hints.Paced && !p.hints.Urgent', 'return (p.hints.Paced || knobHUMBLE > 0 && !p.hints.Fresh) && !p.hints.Urgent')
sub('internal/replication/cores/turns.go', '	if turns < a.cores {\n', '''	fresh := 0
	for _, r := range a.running {
		if r.wants.Fresh { fresh++ }
	}
	if knobSPARE > 0 { turns = min(turns, a.cores-knobSPARE+fresh) }
	if turns < a.cores {
''')
