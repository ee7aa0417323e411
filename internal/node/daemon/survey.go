package daemon

import "marrowbasin.example/quorumcast/internal/node/surveys"

func (d *Daemon) newSurveyScheduler() *surveys.Scheduler {
	saved := &surveys.Store{Directory: d.options.Directory.ReceiptsPath(), MaxSize: surveys.MaxStoreSize}
	return &surveys.Scheduler{Call: d.Call, Now: d.options.Now, Logger: d.options.Logger, Store: saved, Stopped: d.ctx.Done(), Go: d.goroutines.Go}
}
