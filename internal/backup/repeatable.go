package backup

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store/codec"
)

// Damage may be accepted only if it hides no load that an interrupted run has begun. So each load is announced to the cluster first.

// announcedWord is in the mark while every load that may be unfinished was announced, by a run that left nothing out.
const announcedWord = "/announced"

func (l *tableLoad) announcements() string { return l.subject + announcedWord }

// announced returns that word, if it holds for this run and the earlier ones.
func (l *tableLoad) announced() string {
	if l.accepted() != "" || l.unsure && !strings.Contains(l.layout.Restore.TablesWord(), announcedWord) {
		return ""
	}
	return announcedWord
}

// announce notes how far a load goes, as the progress of an empty one.
func (l *tableLoad) announce(ctx context.Context, to *admin.Client, reached retention.Loaded, load []byte) (err error) {
	if len(load) > 0 {
		_, err = to.Load(ctx, nil, retention.Loaded{Tables: l.announcements(), Group: reached.Group, Decisions: reached.Decisions})
	}
	return err
}

// checkRepeatable fails unless every load that was announced ends before the first damage of its lane.
func (l *tableLoad) checkRepeatable(ctx context.Context) error {
	if !strings.Contains(l.layout.Restore.TablesWord(), announcedWord) {
		return errUnrepeatable
	}
	begun, err := l.Cluster.Loaded(ctx, l.announcements())
	if err != nil {
		return err
	}
	for _, la := range l.lanesOf(l.lacking(l.before)) {
		if !slices.ContainsFunc(la.tables, func(t *table) bool { return isDamaged(*t) }) {
			continue
		}
		for i, t := range la.tables {
			la.tables[i] = new(*t)
			la.tables[i].fault = nil // so that the reading stops there
		}
		sound := map[uint32]int{}
		err := la.merge(ctx, func(entry *codec.Sorted) error {
			sound[l.layout.GroupOf(entry.Slot)]++
			return ctx.Err()
		})
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		} else if slices.ContainsFunc(la.groups, func(group uint32) bool { return sound[group] < begun[group].Decisions }) {
			return errUnrepeatable
		}
	}
	return nil
}
