. x/lib.sh; A="- M=ewma M=max4 M=last M=half NOGAP=1"
for s in $A; do r $s; done
A="- M=last M=half NOGAP=1"
for s in $A; do j $s flat-random --deployed --http frames --duration 5s; done
for s in $A; do j $s peak --deployed --rate 12000 --duration 5s; done
