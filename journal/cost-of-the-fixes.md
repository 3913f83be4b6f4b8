# What the fixes of 0.3.0 cost

Release 0.2.0 (`08945625`) and `a75f566e` ran in turn, three times each, on an idle machine of 32 cores:

    verdict bench peak --deployed --duration 10s
    verdict bench flat-out --deployed --go-client --duration 6s

| | 0.2.0 | with the fixes |
|---|---|---|
| peak, p50 of proposals in ms | 1.79, 1.60, 1.59 | 1.87, 1.82, 1.83 |
| peak, p99 of proposals in ms | 3.64, 3.21, 3.19 | 3.73, 3.50, 3.63 |
| peak, p99 of reads in ms | 2.45, 2.17, 2.24 | 2.60, 2.45, 2.53 |
| flat out, thousands of decisions a second | 81, 100, 106 | 86, 89, 81 |

The median proposal takes 0.23 ms longer. Flat out the median is 14% lower, which is within the spread of 0.2.0. The fixes were timed together, so it is not known which one costs that.
Before decisions were logged whole (`98b89439`) the same runs gave 0.14 ms and 6%. Just after (`77f774a8`) they gave 0.09 ms, and a rate 4% higher.
At `86d3656b` they gave 0.19 ms and 11%, and at `ee9a1e71`, on a busy host, 0.29 ms and 7%.
