import re
def sub(f,a,b):
    s=open(f).read(); assert a in s,(f,a); open(f,'w').write(s.replace(a,b,1))
open('internal/kernel/node/dbg.go','w').write('''package node
import ("fmt";"os";"sync";"time")
var dbgFile = sync.OnceValue(func() *os.File { f, _ := os.OpenFile(os.Getenv("DBGLOG"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644); return f })
var dbgMsgs = os.Getenv("DBGMSG") != ""
func DbgNow() int64 { return time.Now().UnixMicro() }
func (n *Node) Dbg(f string, a ...any) { fmt.Fprintf(dbgFile(), "%d %d %s\\n", DbgNow(), n.ID, fmt.Sprintf(f, a...)) }
''')
sub('internal/kernel/node/cause.go','	t := reflect.TypeOf(about)\n','	t := reflect.TypeOf(about)\n	if dbgMsgs { n.Dbg("MSG %v %d %.150s", t, n.Thread, fmt.Sprintf("%v", about)) }\n')
sub('internal/kernel/proc/exec.go','	l := &e.loader\n	a.Exe,','	l := &e.loader\n	a.Exe,')
open('internal/kernel/dbg.go','w').write('''package kernel
import ("strings";"path";"rookery/internal/abi";"rookery/internal/kernel/node";"rookery/internal/kernel/proc")
func dbgName(t *proc.Thread) string {
 a := t.Process.PeekAttributes()
 if a == nil || !(strings.HasPrefix(a.Exe,"/usr") || strings.Contains(a.Exe,"zlib")) { return "" }
 return strings.TrimPrefix(path.Base(a.Exe),"riscv64-linux-gnu-")
}
func dbgTrap(tr *trap, t *proc.Thread, task *node.Task, name string, calling, fault bool, err error) {
 n := task.Node
 if err != nil { if tr.dbg0 == 0 { tr.dbg0 = node.DbgNow() }; return }
 nm := "leave"
 if calling { nm = abi.SyscallNames[tr.call.Number] } else if fault { nm = "fault" }
 if n.Ringing && tr.dbg0 != 0 { n.Dbg("RING %d %s %s", t.TID, name, nm) }
 if tr.dbg0 != 0 { n.Dbg("WAIT %d %s %s %d %v", t.TID, name, nm, node.DbgNow()-tr.dbg0, task.Crossed) }
 if nm == "execve" && tr.err == nil { if a := t.Process.PeekAttributes(); a != nil { v := a.Command.Argv; n.Dbg("EXEC %d %s %d %s", t.TID, dbgName(t), a.Parent, strings.Join(strings.Fields(strings.Join(v[min(1,len(v)):min(4,len(v))]," ")),"_")+"_") } }
}
''')
f='internal/kernel/trap.go'
sub(f,'	call                       syscalls.Call\n','	call syscalls.Call\n dbg0 int64\n')
sub(f,'	err := tr.step(t)\n','''	wasCalling, wasFault, name := tr.calling, tr.faulting, dbgName(t)
	if name != "" && wasCalling && tr.dbg0 == 0 && tr.call.Number == 94 { task.Node.Dbg("EXIT %d %s %d %d", t.TID, name, t.Ticks, t.DbgRun) }
	err := tr.step(t)
	if name != "" { dbgTrap(tr, t, task, name, wasCalling, wasFault, err) }
''')
sub('internal/kernel/run.go','''			if k.execute(t, target) {
				k.runStreak(t, target, onlyUrgent)
			}
''','''			var d0 int64
			if !t.Plans.KeepsTime { d0 = node.DbgNow() }
			if k.execute(t, target) {
				k.runStreak(t, target, onlyUrgent)
			}
			if d0 != 0 { t.DbgRun += node.DbgNow()-d0 }
''')
import glob
for g in glob.glob('internal/kernel/proc/*.go'):
    if 'type Thread struct {\n' in open(g).read(): sub(g,'type Thread struct {\n','type Thread struct {\nDbgRun int64\n')
open('an.py','w').write(r'''import sys,collections as C,os
L=[l.split() for l in open(sys.argv[1],errors='ignore') if l.endswith('\n')]
L=sorted([(int(l[0])/1e6,int(l[1]),l[2],l[3:]) for l in L if len(l)>3 and l[0].isdigit() and len(l[0])==16])
N=int(sys.argv[2]); mode=sys.argv[3]
conf=[l for l in L if l[2]=='EXEC' and l[3][1]=='dash' and l[3][3].startswith('./configure')]
starts=[conf[i][0]-.15 for i in range(0,len(conf),N)]
b=-1 if len(sys.argv)<5 else int(sys.argv[4])
t0=starts[b]; t1=starts[b+1] if b!=-1 else 1e99
print('batches',['%.1f'%(y-x) for x,y in zip(starts,starts[1:])])
L=[(l[0]-t0,)+l[1:] for l in L if t0<=l[0]<t1]
par={};ex={};end={}
for t,k,w,a in L:
    if w=='EXEC': par[a[0]]=a[2]; ex[a[0]]=(t,k,a[1],a[3])
    if w=='EXIT': end[a[0]]=(t,k,a[1],int(a[2]),int(a[3])/1e6)
def under(p,r):
    for i in range(20):
        if p==r: return True
        p=par.get(p)
        if not p: return False
last=max(e[0] for e in end.values())
def waits(f,div=1):
    tot=C.Counter();cnt=C.Counter()
    for t,k,w,a in L:
        if w=='WAIT' and f(t,k,a) and a[2] not in('wait4','clone','pselect6','rt_sigsuspend','ppoll'):
            key=a[1][:4]+'.'+a[2][:7]+('*' if a[4]=='true' else ''); tot[key]+=int(a[3])/1e6; cnt[key]+=1
    return ' '.join('%s %dx%.1f'%(k,cnt[k]/div,1e3*v/cnt[k]) for k,v in tot.most_common(12))
if 't' in mode:
    for p,e in ex.items():
        if e[2]=='dash' and e[3].startswith('./configure') and p in end:
            sub=[q for q in end if under(q,p)]
            print('conf k%d %.1f-%.1f run %.2f'%(e[1],e[0],end[p][0],sum(end[q][4] for q in sub)),'kernels',len({end[q][1] for q in sub}))
    print('make',' '.join('%s %.1f-%.1f'%(e[3][:4],e[0],end.get(p,[0])[0]) for p,e in ex.items() if e[2]=='make'))
    cs={p:(e[0],end[p][0]) for p,e in ex.items() if e[2]=='dash' and e[3].startswith('./configure') and p in end}
    print('conf waits',waits(lambda t,k,a:any(under(a[0],p) for p in cs),N))
    print('cc1 live',[sum(1 for p,e in ex.items() if e[2]=='cc1' and p in end and e[0]<=t/2<end[p][0]) for t in range(int(2*last)+1)])
    if os.path.exists('idle.log'):
        I=[list(map(float,l.split())) for l in open('idle.log')]; I=[i for i in I if len(i)==2 and t0<=i[0]<t0+last+.5]
        print('idle',[round((y[1]-x[1])/100/(y[0]-x[0])) for x,y in zip(I,I[1:])])
if 'w' in mode:
    print('all waits',waits(lambda t,k,a:True))
    by=C.defaultdict(lambda:[0,0,0,0])
    for p,e in end.items():
        r=by[e[2]]; r[0]+=1; r[1]+=e[3]/1e9; r[2]+=e[4]; r[3]+=e[0]-ex[p][0] if p in ex else 0
    print('n/Gticks/run/wall',' '.join('%s %d/%.1f/%.1f/%.1f'%(k[:6],*v) for k,v in sorted(by.items(),key=lambda x:-x[1][2])[:9]))
    print('kernels with cc1',len({e[1] for e in end.values() if e[2]=='cc1'}))
if 'e' in mode:
    z=sorted(((end[p][0],p) for p in ex if p in end and ex[p][2] in('cc1','ld.bfd','ar','ranlib') and end[p][0]>last-4))[-24:]
    print(' '.join('%s %.1f-%.1f/%.2f'%(ex[p][2][:3],ex[p][0],t,end[p][4]) for t,p in z))
if 'm' in mode:
    print(' '.join('%s %d'%(k.strip('*'),v) for k,v in C.Counter(l[3][0] for l in L if l[2]=='MSG').most_common(24)))
''')
open('probe.sh','w').write(r'''export ROOKERY_HOME=$PWD/../home DBGLOG=$PWD/dbg.log
rm -f dbg.log idle.log
n=$(cat ../count 2>/dev/null || echo 0); echo $((n+1)) > ../count
python3 -c "
import time
while 1:
    f=open('/proc/stat').readline().split(); print(time.time(),int(f[4])+int(f[5]),flush=True); time.sleep(.5)" > idle.log & p=$!
case $n in
0) DBGMSG=1 ./rookery bench build --quick --at-once 1 | egrep 'wall|CPU' | tail -n 2; python3 an.py dbg.log 4 twm;;
1) ./rookery bench workday --quick --duration 36s | egrep 'jobs|p99' | head -3; python3 an.py dbg.log 4 tw -2; cp dbg.log idle.log ..;;
2) cp ../dbg.log ../idle.log .; kill $p; python3 an.py dbg.log 4 te -3;;
3) cp ../dbg.log ../idle.log .; kill $p; python3 an.py dbg.log 4 ew -2; lscpu | grep 'Model name';;
4) which perf && perf record -q -F 199 -g -a -o /tmp/p.data -- ./rookery bench build --quick | egrep 'wall|CPU' | tail -n 2; perf script -i /tmp/p.data -F comm,ip,sym,dso > /tmp/p.txt; python3 split.py < /tmp/p.txt | sed 's/ in the host kernel//';;
5) python3 tree.py /tmp/p.txt 0.9 | cut -c1-70 | sed 's/(\*[a-zA-Z]*)\.//g' | head -c 1990;;
esac
kill $p 2>/dev/null; true
''')

sub('internal/kernel/node/cause.go','import (','import (\n"fmt"')
f='internal/riscv/jit/window.go'
sub(f,'func (w *window) show(addr, size uint64, access riscv.Access, do func() error) {\n','func (w *window) show(addr, size uint64, access riscv.Access, do func() error) {\nif dbgW != nil { defer func(t time.Time, had riscv.Access) { fmt.Fprintf(dbgW, "SHOW %x %d %d %d %d\\n", addr, size>>12, access, had, time.Since(t).Microseconds()) }(time.Now(), w.Allows(addr)) }\n')
sub(f,'	if len(w.blocks) == 0 {\n','if dbgW != nil { fmt.Fprintf(dbgW, "HIDE %x %d\\n", first<<12, end-first) }\n	if len(w.blocks) == 0 {\n')
sub(f,'func (w *window) Close() {\n','var dbgW, _ = os.OpenFile(os.Getenv("DBGW"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)\nfunc (w *window) Close() {\nif dbgW != nil { defer func(t time.Time) { fmt.Fprintf(dbgW, "CLOSE %d\\n", time.Since(t).Microseconds()) }(time.Now()) }\n')
if __import__('os').environ.get('CNT'):
  open('internal/riscv/dbg.go','w').write('''package riscv
import ("fmt";"os")
var dbgC = map[string]int64{}
var dbgF, _ = os.OpenFile(os.Getenv("DBGW"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
func dbgDump() { fmt.Fprintln(dbgF, "CNT", dbgC); clear(dbgC) }
''')
  sub('internal/riscv/legacy.go','	c, s := v.core, v.space\n','	c, s := v.core, v.space\ndbgDump()\n')
  sub('internal/riscv/run.go','		switch s.state.Exit {\n		case ExitStop','dbgC[fmt.Sprint("exit",s.state.Exit)]++\n		switch s.state.Exit {\n		case ExitStop')
  sub('internal/riscv/run.go','import (','import (\n"fmt"')
  sub('internal/riscv/run.go','				c.warm(s, miss, before-left)\n','				c.warm(s, miss, before-left)\ndbgC["coldI"]+=before-left; dbgC["cold"]++\n')
  sub('internal/riscv/run.go','			left, trap, stopped = c.interpretCounting(s, r, left, left)\n		}\n','b0:=left\n			left, trap, stopped = c.interpretCounting(s, r, left, left)\ndbgC[fmt.Sprint("I",s.state.Exit)]+=b0-left\n		}\n')
  sub('internal/riscv/codemap.go','		s.state.Jumps[index] = Jump{pc, code}','k:="miss"; if s.state.Jumps[index].Host != 0 { k="conflict" }; if pc>1<<36 { k+="L" }; dbgC[k+string(rune(48+s.state.Exit))]++\n		s.state.Jumps[index] = Jump{pc, code}')

sub('internal/kernel/sched/migrate.go','	a.Parcel = t.Pack(to,','if t.Plans.MadeFile && !t.Plans.KeepsTime && s.Pressed(t) { s.node.Dbg("MOVE %d to %d churn %v streak %d queue %d", t.TID, to, plans.Reservation == s.churn.room.Name, plans.Streak, s.table.Queue.Len()) }\n	a.Parcel = t.Pack(to,')
