import sys,re,collections
# tree.py file minpct [regex]
mn=float(sys.argv[2]); pat=re.compile(sys.argv[3]) if len(sys.argv)>3 else None
root=[0,{}]; busy=0
skipk=re.compile(r'entry_SYSCALL|do_syscall_64|x64_sys_call|asm_|goexit|^__do_sys|^ksys_|^__se_')
for s in open(sys.argv[1]).read().split('\n\n'):
    L=[l.strip() for l in s.strip('\n').split('\n')]
    if len(L)<2 or not re.match('rookery|base|new|exe',L[0]): continue
    busy+=1
    fr=[];
    for l in L[1:]:
        p=l.split(None,1)[1]; sym,dso=p.rsplit(' (',1)
        if '/translations/' in dso: fr.append('JIT'); break
        if skipk.search(sym): continue
        fr.append(('k:' if 'kallsyms' in dso else '')+re.sub(r'^.*/','',re.sub(r'\[.*\]','',sym))[:60])
    fr.reverse()
    ks=[i for i,f in enumerate(fr) if f.startswith('k:')]
    if ks: fr=fr[:ks[0]+int(__import__('os').environ.get('K',2))]
    if pat:
        i=next((i for i,f in enumerate(fr) if pat.search(f)),None)
        if i is None: continue
        fr=fr[i:]
    n=root; n[0]+=1
    for f in fr: n=n[1].setdefault(f,[0,{}]); n[0]+=1
def show(n,d):
    for k,c in sorted(n[1].items(),key=lambda x:-x[1][0]):
        if 100*c[0]/busy<mn: break
        while len(c[1])>=1:
            k2,c2=max(c[1].items(),key=lambda x:x[1][0])
            if c2[0]<.9*c[0]: break
            k=(k+' > '+k2) if len(k)<110 else k[:60]+'..> '+k2; c=[c[0],c2[1]]
        print(' '*d+'%.1f %s'%(100*c[0]/busy,k)); show(c,d+1)
print(busy,'%.1f'%(100*root[0]/busy)); show(root,0)
