package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/asyncwriter"
	"marrowbasin.example/quorumcast/internal/osutil/systemlog"
)

// startLogging returns the logger of a long-running command. Until stop is called, the command's error output never blocks,
// and neither does its standard output if that is the same file. A separate standard output carries data, which must not be dropped.
// SIGHUP, which log rotation and reload commands send, is logged and has no other effect.
func startLogging(command *cobra.Command, config datadir.LoggingConfig) (logger *slog.Logger, stop func()) {
	// A log reader that exits must not end the process. Child processes would inherit an ignored signal.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	isJournal := systemlog.IsJournal(command.ErrOrStderr())
	output := asyncwriter.New(command.ErrOrStderr(), func(byteCount int) {
		logger.Warn("log output was dropped because its reader was too slow", "byte_count", byteCount)
	})
	if checked, isChecked := command.OutOrStdout().(*checkedWriter); isChecked {
		command.SetOut(checked.destination) // Child processes inherit the file itself.
	}
	if isSameOutput(command.OutOrStdout(), command.ErrOrStderr()) {
		command.SetOut(output)
	}
	command.SetErr(output)
	newHandler := func(output io.Writer) slog.Handler {
		if config.Format == "json" {
			return slog.NewJSONHandler(output, &slog.HandlerOptions{Level: config.Level})
		}
		return slog.NewTextHandler(output, &slog.HandlerOptions{Level: config.Level})
	}
	if logger = slog.New(newHandler(output)); isJournal {
		logger = slog.New(systemlog.NewPriorityHandler(output, newHandler))
	}
	stopHangups := logHangups(logger)
	return logger, func() {
		stopHangups()
		output.Close()
		signal.Stop(brokenPipes)
	}
}

func logHangups(logger *slog.Logger) (stop func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			logger.Warn("ignoring SIGHUP; restart this process to apply a changed configuration, or send SIGTERM to stop it")
		}
	}()
	return func() { signal.Stop(hangups); close(hangups) }
}

func isSameOutput(first, second io.Writer) bool {
	// A nil file has no information, and os.SameFile is then false.
	firstFile, _ := first.(*os.File)
	secondFile, _ := second.(*os.File)
	firstInfo, _ := firstFile.Stat()
	secondInfo, _ := secondFile.Stat()
	return os.SameFile(firstInfo, secondInfo)
}
