package main

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/verdict-project/verdict/internal/archive"
)

// To the operating system "s3://backups/verdict" is a folder named "s3:", so a command would write there and report success.
// Every argument that the help shows as a path is therefore checked here, before any command runs. An ARCHIVE may be in S3.

var (
	// pathWord matches the placeholders of paths in a command's usage line and in its flags' help.
	pathWord = regexp.MustCompile(`(?i)^(NAME=)?(FILE|DIR|PATH|PLAN|SURVEY|RECORD|ARCHIVE)$`)
	// remote matches "remote:path" as in scp or rclone, but no drive letter.
	remote = regexp.MustCompile(`^\s*[\w+.@[\]:-]{2,}:`)
	// timed matches a name whose first colon is in a time of day.
	timed = regexp.MustCompile(`^[^:@]*\d:\d\d(\D|$)`)
	// flagsInUsage matches all of a usage line but the command's name and its arguments.
	flagsInUsage = regexp.MustCompile(`\[--[^]]*]+|--\S+ \S+`)
)

// refuseNonPaths returns an error if a flag or an argument that should name a local file or folder does not.
func refuseNonPaths(cmd *cobra.Command, args []string) (err error) {
	check := func(word, value string) {
		if match := pathWord.FindStringSubmatch(word); word == "ARCHIVE" && archive.IsS3(value) {
			if _, bad := archive.Open(value); bad != nil {
				err = usagef("%v", bad)
			}
		} else if match != nil && err == nil {
			if _, path, named := strings.Cut(value, "="); named && match[1] != "" {
				value = path
			}
			err = checkPath(value)
		}
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		word, _ := pflag.UnquoteUsage(flag)
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			check(word, value)
		}
	})
	words := strings.Fields(flagsInUsage.ReplaceAllString(cmd.Use, ""))[1:]
	for i := 0; i < len(args) && len(words) > 0; i++ {
		check(strings.TrimSuffix(words[min(i, len(words)-1)], "..."), args[i])
	}
	return err
}

func checkPath(path string) error {
	switch {
	case strings.Contains(path, "://") || remote.MatchString(path) && !timed.MatchString(path):
		// Only the start is shown, since a URL may hold a password.
		start, _, _ := strings.Cut(path, ":")
		return usagef("%q begins an address, and only a local path is taken here. Mount that storage, or copy from a local folder; "+
			"for a local name with a colon, write ./ before it", start+":")
	case path == "~" || strings.HasPrefix(path, "~/"):
		return usagef("the shell has not expanded the ~ in %q; write $HOME in its place", path)
	}
	return nil
}
