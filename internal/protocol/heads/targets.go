package heads

// SetTargets replaces Config.Targets. The caller must then close the links, which ends their comparisons.
func (c *Comparer) SetTargets(targets []string) { c.config.Targets = targets }
