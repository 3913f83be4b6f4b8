# What the fixes of 0.3.0 cost

Release 0.2.0 (`08945625`) and `98b89439` ran in turn, three times each, on an idle machine of 32 cores:

    verdict bench peak --deployed --duration 10s
    verdict bench flat-out --deployed --go-client --duration 6s

| | 0.2.0 | with the fixes |
|---|---|---|
| peak, p50 of proposals in ms | 1.58, 1.60, 1.45 | 1.72, 1.76, 1.69 |
| peak, p99 of proposals in ms | 3.29, 3.30, 3.04 | 3.42, 3.27, 3.25 |
| peak, p99 of reads in ms | 2.26, 2.23, 1.99 | 2.32, 2.32, 2.27 |
| flat out, thousands of decisions a second | 89, 110, 114 | 104, 109, 103 |

The median proposal takes 0.14 ms longer. Flat out the median is 6% lower, which is within the spread of 0.2.0. The fixes were timed together, so it is not known which one costs that.
