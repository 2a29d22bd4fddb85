package vfs_test

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestAPairOutlivesEitherCopyAndTellsDamageFromAbsence(t *testing.T) {
	pair := vfs.Pair{"file", "file.copy"}
	for _, c := range []struct {
		states [2]string
		want   error
	}{
		{[2]string{"bad", "sound"}, nil},
		{[2]string{"gone", "sound"}, nil},
		{[2]string{"sound", "bad"}, nil},
		{[2]string{"bad", "gone"}, vfs.ErrDamaged},
		{[2]string{"gone", "bad"}, vfs.ErrDamaged},
		{[2]string{"gone", "gone"}, fs.ErrNotExist},
	} {
		disk := memfs.New(1)
		err := pair.Save(disk, 1, []byte("body"))
		for i, state := range c.states {
			switch state {
			case "bad":
				err = errors.Join(err, vfs.Replace(disk, pair[i], []byte("rubbish")))
			case "gone":
				err = errors.Join(err, disk.Remove(pair[i]))
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		var got string
		err = pair.Load(disk, 1, func(body []byte) error { got = string(body); return nil })
		if !errors.Is(err, c.want) || err == nil && got != "body" {
			t.Errorf("%v: loaded %q with the error %v, want %v", c.states, got, err, c.want)
		}
	}
}
