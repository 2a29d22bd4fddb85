package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/tidewater-freight/tideline/api"
)

// GetAtHome is [Client.Get] for a key in a zone, as its home answers it: with every grant so far.
func (c *Client) GetAtHome(ctx context.Context, key string) (api.Doc, api.View, error) {
	return c.getDoc(ctx, key, "?at=home")
}

// Homes lists the zones that the node has heard of.
func (c *Client) Homes(ctx context.Context) ([]api.Zone, error) {
	zones, err := call[api.Zones](ctx, c, get("/v1/homes"))
	return zones.Homes, err
}

// OpenHome opens a zone at its home: for the first time, or after that depot's disk has been replaced. It changes nothing if the zone is open there.
func (c *Client) OpenHome(ctx context.Context, name string) (api.Zone, error) {
	return c.changeHome(ctx, name, "")
}

// TakeOverHome makes the node the home of a zone whose home has been removed. Any grant that turns up later is quarantined.
func (c *Client) TakeOverHome(ctx context.Context, name string) (api.Zone, error) {
	return c.changeHome(ctx, name, "?take_over=true")
}

// MoveHome has the node, which must be a zone's home, hand it to another depot. The result's state says whether that has taken it up yet.
func (c *Client) MoveHome(ctx context.Context, name, to string) (api.Zone, error) {
	return c.changeHome(ctx, name, "/move?to="+url.QueryEscape(to))
}

func (c *Client) changeHome(ctx context.Context, name, how string) (api.Zone, error) {
	return call[api.Zone](ctx, c, request{method: http.MethodPost, path: "/v1/homes/" + url.PathEscape(name) + how})
}
