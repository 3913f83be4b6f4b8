package feed

import "context"

// The first pages of up to scansAhead groups are listed at once, if they are likely to take under bytesAhead.
const scansAhead, bytesAhead = 8, 1 << 20

// listed is a page of a scan.
type listed struct {
	Listing
	err error
}

func (c *catchUp) list(ctx context.Context, group uint32, after string) <-chan listed {
	result := make(chan listed, 1)
	go func() {
		c.hub.listing <- struct{}{}
		defer func() { <-c.hub.listing }()
		l := listed{err: ctx.Err()}
		if l.err == nil {
			l.Listing, l.err = c.hub.cluster.List(ctx, group, c.prefix, after)
		}
		result <- l
	}()
	return result
}

// scan gives all the decisions of some groups, but for the parts that are done.
func (c *catchUp) scan(ctx context.Context, tasks []*task) {
	firsts, ahead := []<-chan listed(nil), 1
	for i, t := range tasks {
		for len(firsts) < min(i+ahead, len(tasks)) {
			group := tasks[len(firsts)].group
			firsts = append(firsts, c.list(ctx, group, c.cursor.parts[group].after))
		}
		if len(t.since) > 0 {
			c.hub.scans.Inc()
		}
		for pending := firsts[i]; pending != nil; {
			page := <-pending
			switch pending = nil; {
			case ctx.Err() != nil:
				return
			case page.err != nil:
				c.passOver(ctx, t.group, page.err.Error())
			default:
				if page.Next != "" {
					pending = c.list(ctx, t.group, page.Next)
					if len(t.since) > 0 { // a later connection goes on with the scan, and does not try the change logs again
						c.setTries(t.group, maxTries)
					}
				}
				ahead = min(2*ahead, scansAhead, 1+bytesAhead/(1+sizeOfAll(page.Decisions)))
				c.hub.source.retired.add(page.Retired)
				c.give(ctx, page.Decisions, position{t.group, page.Next})
			}
		}
	}
}
