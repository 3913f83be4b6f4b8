b(){ c=$1; shift; taskset -c $c ./v bench "$@" --deployed --data /dev/shm 2>/dev/null; }
f(){ awk '/decisions in/{printf "%s %s/s ",$1,$7} /^whole run/{printf "miss %s p50 %s p99 %s ",$5,$6,$7} /late for/{print "late",$NF}'; }
z(){ awk -v t=$1 'NF==13&&$1~/^[0-9]+$/&&($1==1||$1>=t+3&&$1<=t+10){printf "%s ",$3} /late for/{print "late",$NF}'; }
s(){ c=$1; n=$2; for k in 3 10; do echo '{"name":"s","phases":[{"seconds":1,"rate":'$((n*3/10))'},{"seconds":3,"rate":'$((n*k))',"names":["b/{r}"]},{"seconds":5,"rate":'$((n*3/10))',"names":["c/{r}"]}]}' >s$c.json
b $c s$c.json --http frames --cores 0.2 --callers balancer --timeout 2s --patience 2s | awk '/^From 1/{printf "good %s ",$7} /^From 4/{printf "normal %s; ",$(NF-1)}'; done; echo; }
G="--go-client --callers balancer --by-second"
sed 's/"seconds": 30/"seconds": 20/' workloads/frozen-crowd.json >w4.json
b 0-7 w4.json $G --connections 400 --cores 0.2 --rate 2000 | z 8 >A &
b 8-15 w4.json $G --connections 1000 --cores 0.4 --rate 4000 | z 8 >B &
sed 's/"at_s": 4/"at_s": 2/;s/"at_s": 8/"at_s": 22/;s/"seconds": 30/"seconds": 34/' workloads/frozen-crowd.json >w20.json
b 16-23 w20.json $G --connections 400 --cores 0.4 --rate 4000 | z 22 >C &
(n=$(b 24-31 flat-random --http frames --cores 0.2 --duration 3s | awk '/decisions in/{print $7}'); echo $n >cap; echo cap $n; s 24-31 $n) >D &
wait
(b 0-7 flat-random --go-client --duration 4s | f; b 0-7 flat-random --http frames --duration 4s | f; b 0-7 peak --duration 5s | f) >>A &
(b 8-15 forty-racers --duration 5s | f;  b 8-15 peak-kill --go-client --duration 9s | f) >>B &
b 16-23 slow-disks --duration 12s | f >>C &
(b 24-31 regions --go-client --duration 6s | f; b 24-31 switch --go-client --connections 400 --duration 5s | f) >>D &
wait; cat A B C D
[ -e measure.sh ] || exit 0
n=$(cat cap)
X_TURN=70 s 0-7 $n >A & X_TURN=200 s 8-15 $n >B & X_UNREAD=100 s 16-23 $n >C & X_TURN=200 X_UNREAD=100 s 24-31 $n >D & wait; cat A B C D
