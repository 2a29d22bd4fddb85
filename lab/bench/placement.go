package bench

// machineOf deals the depots to the machines in turn, so machine i has depot i first.
// If there are more machines than hubs, each hub has one to itself.
func (s *site) machineOf(depot int) int {
	machines := max(1, len(s.Hosts))
	if depot < s.Hubs || machines <= s.Hubs {
		return depot % machines
	}
	return s.Hubs + (depot-s.Hubs)%(machines-s.Hubs)
}

func (s *site) depotsOn(machine int) (depots []int) {
	for depot := range s.Spec.Depots {
		if s.machineOf(depot) == machine {
			depots = append(depots, depot)
		}
	}
	return depots
}

func (s *site) hostOf(depot int) string { return s.Hosts[s.machineOf(depot)] }
