. x/lib.sh; echo >>n; n=$(wc -l <n)
if [ $n = 1 ]; then pf - --http frames --data /dev/shm >../more 2>&1; pf -; exit 0; fi
for s in - NORMAL=1 SLICE=100 NORMAL=1,SLICE=100 P=1 P=1,NORMAL=1 NOGC=1 NOGAP=1 GENNOGC=1 ; do r $s; done
for s in - P=1; do r $s --http frames --data /dev/shm; done
