# Room for a move

A chain lies in one group, so groups differ in size. [Healing and regrouping filled sound disks](bugs/moves-filled-sound-disks.md): with 80 MiB free on each of ten nodes and a chain of 72 MiB,
one death stopped up to 10 of 20 groups, and the map changed up to eight times a second.

| option | what it leaves |
|---|---|
| The learner stops short of the reserve, and waits | It holds all the room up to that line for as long as the move lasts, so ordinary writes then fill the disk. |
| The coordinator looks at sizes before it enrols | A new node has not started when it is enrolled, groups grow, and other programs take room. |
| **Both, and a learner that cannot finish is dropped** | In the same scene no disk gains more than 1 MiB, no call is refused, and the map rests at version 4. The status names a node that needs room. |

Only the last was built. The first two are its halves.

**The size** of a group is the least that a voter's copy takes, by the index of its tables. Copies differ by what they have yet to merge.
**An enrolment** needs a quarter more than that, and a learner is kept while the rest fits. The gap keeps a growing group from being enrolled and dropped in turn. Regrouping can wait, so it asks for double.
The planner treats a node without room as one that cannot take that seat, so every goal of a plan heeds it.

**A dropped learner** frees its copy once a majority of the holders report full copies. A former holder still waits for all five, since its disk has voted.

**`heal-after off`** has to tell a batch of regrouping from an add, and the map does not record why a learner was enrolled. So the planner also plans from the map without its optional learners,
and takes that plan if it moves fewer seats. An add needs as many either way, and keeps its learners.

A wrong guess: that a learner copies a large chain as tables. That goes by the number of records, so large values come as pages, through the log. The learner's room is therefore measured after each flush too.
