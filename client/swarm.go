package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/tidewater-freight/tideline/api"
)

// Status describes the node. It works in every state.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return call[api.Status](ctx, c, get("/v1/status"))
}

// FullStatus is [Client.Status] with the node's whole clock in Applied.
func (c *Client) FullStatus(ctx context.Context) (api.Status, error) {
	return call[api.Status](ctx, c, get("/v1/status?clock=full"))
}

// ConfirmedStatus is [Client.Status], after the node has asked other depots whether they have all
// that it has: see [api.Unshared.Confirmed]. That may take a minute.
func (c *Client) ConfirmedStatus(ctx context.Context) (api.Status, error) {
	return call[api.Status](ctx, c, get("/v1/status?confirm=true"))
}

// Digest fingerprints the node's values and quarantine.
func (c *Client) Digest(ctx context.Context) (api.Digest, error) {
	return call[api.Digest](ctx, c, get("/v1/digest"))
}

// DigestWithExpired counts an expired document until an epoch takes it. So it is equal on
// nodes that have converged, even if documents expire between the requests.
func (c *Client) DigestWithExpired(ctx context.Context) (api.Digest, error) {
	return call[api.Digest](ctx, c, get("/v1/digest?expired=true"))
}

// Epochs lists the chain of epochs, oldest first.
func (c *Client) Epochs(ctx context.Context) ([]api.Epoch, error) {
	answer, err := call[api.Epochs](ctx, c, get("/v1/epochs"))
	return answer.Epochs, err
}

// Compact returns once a new epoch is committed. It is not retried, since each
// request makes an epoch.
func (c *Client) Compact(ctx context.Context) (api.Epoch, error) {
	answer, err := callOnce[api.Compacted](ctx, c, request{method: http.MethodPost, path: "/v1/epochs"})
	return answer.Epoch, err
}

// Members lists the swarm's depots, as the node last heard of them.
func (c *Client) Members(ctx context.Context) ([]api.Member, error) {
	answer, err := call[api.Members](ctx, c, get("/v1/members"))
	return answer.Members, err
}

// ErrOnlyHere says that a removal or a revocation has been made at the node that was asked, but that no other depot is known to have it.
var ErrOnlyHere = errors.New("it is done at this depot, but no other is known to have heard of it")

func (c *Client) shutOut(ctx context.Context, req request) error {
	answer, err := call[api.ShutOut](ctx, c, req)
	if err == nil && answer.OnlyHere {
		return ErrOnlyHere
	}
	return err
}

// RemoveMember shuts a depot out of the swarm. Its writes stay. It fails with
// [api.CodeConflict] if the voters that are left would be no majority.
// Like the other calls that shut something out, it may return [ErrOnlyHere].
func (c *Client) RemoveMember(ctx context.Context, name string) error {
	return c.shutOut(ctx, request{method: http.MethodDelete, path: memberPath(name)})
}

// ForceRemoveMember is RemoveMember, even if no epoch could follow until the swarm is refounded.
func (c *Client) ForceRemoveMember(ctx context.Context, name string) error {
	return c.shutOut(ctx, request{method: http.MethodDelete, path: memberPath(name) + "?force=true"})
}

// BarName is RemoveMember for a depot that is enrolled and has never joined.
func (c *Client) BarName(ctx context.Context, name string) error {
	return c.shutOut(ctx, request{method: http.MethodDelete, path: memberPath(name) + "?unlisted=true"})
}

// Revoke shuts out one of a depot's certificates, named by its serial number in hex.
func (c *Client) Revoke(ctx context.Context, name, serial string) error {
	return c.shutOut(ctx, request{method: http.MethodPost, path: memberPath(name) + "/revoke?serial=" + url.QueryEscape(serial)})
}

// Vouch declares that a restarted voter's disk is the one that it had before.
// It is not retried: by then the voter may have restarted again.
func (c *Client) Vouch(ctx context.Context, name string) error {
	_, err := callOnce[struct{}](ctx, c, request{method: http.MethodPost, path: memberPath(name) + "/vouch"})
	return err
}

func memberPath(name string) string { return "/v1/members/" + url.PathEscape(name) }

// Backup copies a backup of the node to w. After an error, what was written is useless.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	body, err := c.open(ctx, get("/v1/backup"))
	if err != nil {
		return err
	}
	defer body.Close()
	if _, err := io.Copy(w, body); err != nil {
		return fmt.Errorf("copy the backup: %w", err)
	}
	return nil
}
