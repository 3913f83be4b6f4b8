# What the fixes of 0.3.0 cost

Release 0.2.0 (`08945625`) and `86d3656b` ran in turn, three times each, on an idle machine of 32 cores:

    verdict bench peak --deployed --duration 10s
    verdict bench flat-out --deployed --go-client --duration 6s

| | 0.2.0 | with the fixes |
|---|---|---|
| peak, p50 of proposals in ms | 1.64, 1.49, 1.54 | 1.80, 1.73, 1.66 |
| peak, p99 of proposals in ms | 3.67, 2.88, 3.06 | 3.32, 3.54, 3.05 |
| peak, p99 of reads in ms | 2.35, 2.04, 2.10 | 2.38, 2.50, 2.18 |
| flat out, thousands of decisions a second | 88, 116, 113 | 97, 100, 105 |

The median proposal takes 0.19 ms longer. Flat out the median is 11% lower, which is within the spread of 0.2.0. The fixes were timed together, so it is not known which one costs that.
Before decisions were logged whole (`98b89439`) the same runs gave 0.14 ms and 6%. Just after (`77f774a8`) they gave 0.09 ms, and a rate 4% higher.
