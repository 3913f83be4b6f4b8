import sys,collections as C,os
d=os.environ['X_DIR']
R=[(int(a),int(b),int(c),s) for a,b,c,s in map(str.split,open(d+'/req'))]
t0=min(r[0] for r in R); n=C.Counter(r[3] for r in R)
E=C.defaultdict(list)
if os.path.exists(d+'/ev'):
  for k,a,b in map(str.split,open(d+'/ev')):
    if int(a)+int(b)>t0:E[k].append((int(a),int(a)+int(b)))
def p(R,q=.99,i=1):
  v=sorted(r[i] for r in R) or [0];return v[int(len(v)*q)]/1000
c=p(R)*1000;S=[r for r in R if r[1]>=c]
pc=lambda f:100*sum(map(bool,map(f,S)))//len(S)
print('%s %.2f/%.1f/%.2f >1s%.1f solo%.1f|'%(sys.argv[1],p(R,.5),p(R,.9),p(R),p([r for r in R if r[0]>t0+1e6]),p([r for r in R if n[r[3]]==1])),
 'r40:%d late:%d'%(pc(lambda r:n[r[3]]>9),pc(lambda r:r[2]>1000)),
 *['%s%d:%d'%(k,len(v),pc(lambda r:any(a<r[0]+r[1] and r[0]<b for a,b in v))) for k,v in sorted(E.items())],
 '@'+','.join('%.1f:%d'%(k/10,100*v//len(S)) for k,v in C.Counter((r[0]-t0)//100000 for r in S).most_common(3)))
