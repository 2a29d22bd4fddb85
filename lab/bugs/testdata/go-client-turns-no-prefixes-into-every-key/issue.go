// Issue prints the secret of a token for the prefixes that follow the node's address, or nothing if that is refused.
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func main() {
	token, _ := client.New(os.Args[1]).IssueToken(context.Background(), api.Token{Name: "tenant", Role: "write", Prefixes: os.Args[2:]})
	fmt.Println(token.Secret)
}
