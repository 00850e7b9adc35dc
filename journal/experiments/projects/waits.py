"""waits.py LOG: sums the waits, the runs and the messages in a log of ../a-builds-path/probe.py."""
import sys,collections as C
L=[l.split() for l in open(sys.argv[1],errors='ignore') if l.endswith('\n')]
L=sorted([(int(l[0])/1e6,int(l[1]),l[2],l[3:]) for l in L if len(l)>3 and l[0].isdigit() and len(l[0])==16])
print('span %.2f'%(L[-1][0]-L[0][0]),'kernels',C.Counter(l[1] for l in L if l[2]=='EXEC').most_common(6))
tot=C.Counter();cnt=C.Counter();run=C.Counter();rn=C.Counter();tk=C.Counter();ms=C.Counter()
for t,k,w,a in L:
    if w=='WAIT' and a[2] not in('wait4','pselect6','rt_sigsuspend','ppoll'):
        key=a[2]+('*' if a[4]=='true' else ''); tot[key]+=int(a[3])/1e6; cnt[key]+=1
    if w=='EXIT': run[a[1]]+=int(a[3])/1e6; rn[a[1]]+=1; tk[a[1]]+=int(a[2])/1e6
    if w=='MSG': ms[a[0].strip('*')]+=1
print('waits',', '.join('%s %dx%.1f=%.2f'%(k,cnt[k],1e3*v/cnt[k],v) for k,v in tot.most_common(12)))
print('run %.2f'%sum(run.values()),sum(rn.values()),', '.join('%s %d %.0fM %.2f'%(k[:8],rn[k],tk[k],v) for k,v in run.most_common(10)))
print('msgs',sum(ms.values()),', '.join('%s %d'%kv for kv in ms.most_common(16)))
