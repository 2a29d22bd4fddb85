package mesh

// InTouch is that of one other node's [Presence], and false while this one has no neighbour to pass anything on.
func (m *Mesh) InTouch(name string) bool {
	d := m.directory.byName[name]
	return d != nil && !d.removed && len(m.neighbours) > 0 && d.present(m.host.Now(), m.horizon())
}
