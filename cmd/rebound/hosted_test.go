package main

import (
	"go/ast"
	"regexp"
	"testing"
)

// The simulators run the host and the backend as coroutines in simulated time, where a goroutine or a real timer would make seeds unrepeatable.
func TestHostedCodeWaitsOnlyThroughItsScheduler(t *testing.T) {
	hosted := regexp.MustCompile(`^internal/(cluster/host|operate/backend)$`)
	// These also hold chores that only a real server does.
	exempt := regexp.MustCompile(`/(host/server|backend/(alarms|members))\.go$`)
	waits := regexp.MustCompile(`^(time\.(Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|context\.With(Timeout|Deadline)|sync\.(WaitGroup|Cond))$`)
	sources(t, func(pkg, file string, syntax *ast.File) {
		if !hosted.MatchString(pkg) || exempt.MatchString(file) {
			return
		}
		for node := range ast.Preorder(syntax) {
			switch n := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine; use sched.Scheduler", file)
			case *ast.SelectorExpr:
				if name, ok := n.X.(*ast.Ident); ok && waits.MatchString(name.Name+"."+n.Sel.Name) {
					t.Errorf("%s uses %s.%s; use sched.Scheduler", file, name.Name, n.Sel.Name)
				}
			}
		}
	})
}
