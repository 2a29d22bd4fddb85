package store

import (
	"encoding/json"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// receipts is the document in which a depot says which shards' released claims it has listed, of its last homecoming.
type receipts struct {
	Epoch  uint64   `json:"epoch"`
	Shards []string `json:"shards"`
}

func receiptsKey(depot string) string { return crdt.SystemPrefix + "released/" + depot }

// GiveReceipts replaces this depot's.
func (s *Store) GiveReceipts(number uint64, shards []string) error {
	doc, _ := json.Marshal(receipts{number, shards}) // strings always encode
	_, err := s.WriteSystem(receiptsKey(s.cfg.Name), doc)
	return err
}

// ReceiptsOf returns a depot's. After an error it has none.
func (s *Store) ReceiptsOf(depot string) (number uint64, shards []string) {
	v, err := s.layers()
	if err != nil {
		return 0, nil
	}
	defer v.Close()
	var given receipts
	if entries, err := v.Entries(receiptsKey(depot)); err == nil {
		_ = json.Unmarshal(crdt.Resolve(entries, v).JSON(), &given)
	}
	return given.Epoch, given.Shards
}
