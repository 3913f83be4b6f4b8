import sys,re,collections as C
# stretches in which one thread of a node held its core for over 2 ms
on={};sm=C.defaultdict(list);cur=None;cpus=C.defaultdict(set);L=[];A=C.defaultdict(list)
for l in sys.stdin:
  m=re.match(r'\s*(\d+)/(\d+)\s+\[(\d+)\]\s+([\d.]+):(.*)',l)
  if m:
    pid,tid,t=m[1],m[2],float(m[4]);cur=None
    if 'SWITCH IN' in m[5]:on[tid]=t;sm[tid]=[]
    elif 'SWITCH OUT' in m[5]:
      if t-on.get(tid,t)>.002:L.append((pid,t,sm[tid]))
      on.pop(tid,0)
    else:cur=[];sm[tid].append(cur);cpus[pid].add(m[3]);A[pid].append((t,cur))
  elif cur is not None and len(l.split())>1:cur.append(l.split()[1].split('/')[-1].replace('runtime.','')[-28:])
N=[p for p in cpus if len(cpus[p])<=4 and len(A[p])>100];end=max(A[p][-1][0] for p in N)
ok=lambda t:end-5.5<t<end-.5
L=[x for x in L if x[0] in N and ok(x[1])]
def top(S,k):print(len(S),*['%s:%d'%(f,100*v//len(S)) for f,v in C.Counter(f for s in S for f in set(s)).most_common(k)])
print('nodes',len(N),'long',len(L),'samples',sum(ok(t) for p in N for t,s in A[p]));top([s for x in L for s in x[2]],55)
top([s[:1] for x in L for s in x[2]],14)
