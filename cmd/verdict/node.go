package main

import "github.com/spf13/cobra"

// nodeCommand is the parent of the commands that act on one node.
var nodeCommand = &cobra.Command{
	Use:   "node",
	Short: "Administer a cluster's nodes",
}

func init() { register(groupOperate, nodeCommand) }
