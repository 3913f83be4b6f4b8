package main

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"strings"

	"github.com/verdict-project/verdict/audit/judge"
	"github.com/verdict-project/verdict/audit/record"
	"github.com/verdict-project/verdict/audit/timeline"
)

func judgeCommand(args []string) error {
	var exports []string
	flags := flag.NewFlagSet("judge", flag.ExitOnError)
	flags.Func("export", "also judge the export that began at `TIME=FILE`; may be repeated", func(arg string) error {
		exports = append(exports, arg)
		return nil
	})
	flags.Parse(args)
	if flags.NArg() != 2 {
		return errors.New(usage)
	}
	report, err := judgeFiles(flags.Arg(0), flags.Arg(1))
	if err != nil {
		return err
	}
	for _, export := range exports {
		if err := judgeExport(report, export); err != nil {
			return err
		}
	}
	report.Print(os.Stdout)
	if !report.Clean() {
		return errBroken
	}
	return nil
}

func judgeFiles(recordPath, timelinePath string) (*judge.Report, error) {
	faults, err := os.ReadFile(timelinePath)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(recordPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := record.Load(file)
	if err != nil {
		return nil, err
	}
	return judge.Judge(entries, bytes.NewReader(faults))
}

func judgeExport(report *judge.Report, arg string) error {
	when, path, _ := strings.Cut(arg, "=")
	began, err := timeline.Time(when)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return report.Export(file, began)
}
