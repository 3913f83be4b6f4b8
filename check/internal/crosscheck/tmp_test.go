package crosscheck
import ("testing";"context";"time";"fmt";"sync";"math/rand/v2")
func TestSlow(t *testing.T){
 var wg sync.WaitGroup; sem:=make(chan int,12)
 for seed:=range 5000 { sem<-1; wg.Go(func(){ defer func(){<-sem}()
  random := rand.New(rand.NewPCG(uint64(seed), 0))
  for { sys:=randomSystem(random); want,small:=plainSearch(sys,mostStates); if !small || len(want.goals)<fewestRules {continue}
  slow:=""
  for i,s:=range everySearch(){ ctx,c:=context.WithTimeout(t.Context(),500*time.Millisecond); r,_:=s.run(ctx,sys); c(); if r.Stopped!="" && r.Runs>3000 {slow+=fmt.Sprint(" ",i)} }
  if slow!="" { fmt.Println(seed,slow,len(want.monitors)); if seed==98 {fmt.Println(sys.Name)} }
  return }
 })}
 wg.Wait()
}
