package core

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger implements raft.Logger. Raft's informational lines go to the debug
// level, because the Core logs the transitions that an operator needs. No line
// of Raft includes the data of an entry.
type raftLogger struct {
	logger *slog.Logger
}

func (l raftLogger) writeLine(level slog.Level, format string, arguments ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft: "+fmt.Sprintf(format, arguments...))
	}
}

func (l raftLogger) Debugf(format string, v ...any)   { l.writeLine(slog.LevelDebug, format, v...) }
func (l raftLogger) Infof(format string, v ...any)    { l.writeLine(slog.LevelDebug, format, v...) }
func (l raftLogger) Warningf(format string, v ...any) { l.writeLine(slog.LevelWarn, format, v...) }
func (l raftLogger) Errorf(format string, v ...any)   { l.writeLine(slog.LevelError, format, v...) }
func (l raftLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l raftLogger) Panicf(format string, v ...any)   { panic("raft: " + fmt.Sprintf(format, v...)) }

func (l raftLogger) Debug(v ...any)   { l.Debugf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Info(v ...any)    { l.Infof("%s", fmt.Sprint(v...)) }
func (l raftLogger) Warning(v ...any) { l.Warningf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Error(v ...any)   { l.Errorf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Fatal(v ...any)   { l.Panicf("%s", fmt.Sprint(v...)) }
func (l raftLogger) Panic(v ...any)   { l.Panicf("%s", fmt.Sprint(v...)) }
