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
)

// startLogging returns the logger of a long-running command. Until stop is called, the command's error output never blocks,
// and neither does its standard output if that is the same file. A separate standard output carries data, which must not be dropped.
func startLogging(command *cobra.Command, config datadir.LoggingConfig) (logger *slog.Logger, stop func()) {
	// A log reader that exits must not end the process. Child processes would inherit an ignored signal.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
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
	options := &slog.HandlerOptions{Level: config.Level}
	if logger = slog.New(slog.NewTextHandler(output, options)); config.Format == "json" {
		logger = slog.New(slog.NewJSONHandler(output, options))
	}
	return logger, func() {
		output.Close()
		signal.Stop(brokenPipes)
	}
}

func isSameOutput(first, second io.Writer) bool {
	// A nil file has no information, and os.SameFile is then false.
	firstFile, _ := first.(*os.File)
	secondFile, _ := second.(*os.File)
	firstInfo, _ := firstFile.Stat()
	secondInfo, _ := secondFile.Stat()
	return os.SameFile(firstInfo, secondInfo)
}
