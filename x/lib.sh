export X_DIR=/dev/shm/tailx; mkdir -p $X_DIR; D=${D:-6s}; V=${V:-./v}
xs() { for s in ${1//,/ }; do [ $s = - ] || echo X_$s; done; }
r() { s=$1; shift; rm -f $X_DIR/{ev,req}; env $(xs $s) $PRE $V bench peak --deployed --duration $D "$@" >$X_DIR/out 2>&1 || tail -2 $X_DIR/out; python3 x/a.py "$s${1:+ $2}"; }
pf() { PRE="perf record -q -o $X_DIR/perf --switch-events --sample-cpu -e cpu-clock -F 2000 -g" r "$@"; perf script -i $X_DIR/perf --no-inline --show-switch-events -F pid,tid,cpu,time,ip,sym 2>/dev/null | python3 x/p.py; rm -f $X_DIR/perf; }
j() { s=$1; shift; env X_DIR= $(xs $s) $V bench "$@" --json 2>/dev/null | python3 -c "
import json,sys
r=json.load(sys.stdin);p=r['proposals']
print('$s $1','%d/s'%r['decisions_per_second'],p['p50_ms'],p['p99_ms'],p['p99_9_ms'],'miss',p['missed'],'cpu%d'%(1000*r.get('cpu_s_per_1000',0)),*['%s/%s'%(x['proposals']['p50_ms'],x['proposals']['p99_ms']) for x in r.get('phases',[])])"; }
