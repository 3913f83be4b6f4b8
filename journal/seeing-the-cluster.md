# Seeing a thousand nodes without a master

No node knows the whole cluster: each talks to four neighbours, so that its idle cost does not grow with the size. Yet
any node must be able to say how all stand, and whether one can be stopped now.

So nothing is collected until someone looks, and then one node asks all the others. A tree of questions, through one
member of each group, would take 200 connections rather than 999. We built the flat survey first, and it is quick enough
that we did not build the tree. A thousand real nodes in one process, over loopback on a busy machine:

| | three surveys in a row |
|---|---|
| 50 nodes | 8, 3, 2 ms |
| 1,000 nodes | 188, 82, 55 ms |
| 1,000 nodes, 200 of them stopped | 127, 132, 89 ms |

The answer at 1,000 is 417 kB. These nodes refused connections at once. A silent one costs up to 1.5 s, 128 at a time,
which by reckoning is 3 s for a silent zone of 200; that was not measured, and nor was a survey over TLS.

A cache would spare several watchers, and was rejected: a script that has just stopped one node would be told that the
next can go. Watchers slow down instead, to one survey in 6 s at 1,000 nodes, and a hidden browser tab asks nothing.

## The map

Groups by nodes is a fine picture at 5 nodes, and at 1,000 it is 200,000 cells of which 1,000 are filled. Above 24
nodes the rows become the five seats, so each node is one cell of about 10 by 12 pixels, and the whole cluster fits in a
quarter of the screen. Healthy cells are pale, so a single failure stands out.

## What running it showed

- The alert for a stuck catch-up asked for a copying rate of zero, which looked right. Under a real Prometheus it never
  fired: a replica that cannot finish still copies the promises of every proposal that is being refused, about one in
  three seconds in that test. It now asks for a rate under 100 a second.
- With a majority down, `verdict export` ended with "connection refused" from the last endpoint that it tried, and threw
  away the live node's account of which group had stopped. The commands now prefer a node's own words.

## Wrong guesses

- *A replica that is stuck catching up copies nothing.* It copies the promises of refused proposals, so the alert never
  fired.
