package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/clientcore"
)

// Rights are a token's. Each field lists prefixes of the names of streams, services
// and saved cursors, and the empty prefix is every name.
type Rights struct {
	// Read is to read, look up and watch. A whole shard takes the empty prefix.
	Read []string
	// Write is to append, register, renew and save cursors.
	Write []string
	// Admin is both, and to create and revoke tokens that reach no further. With the
	// empty prefix it is also the status, metrics, backups and changes of members.
	Admin []string
	// Monitor is to see the status, the metrics and the namespaces. Those name streams and groups, and show no contents.
	Monitor bool
}

// A Token describes one. Its text is not kept anywhere.
type Token struct {
	Name   string
	Serial uint64
	Rights
	// Maker is the serial of the nearest live token that it descends from, or 0 if there is none.
	// MakerUnknown is set instead for a token from before makers were recorded.
	Maker        uint64
	MakerUnknown bool
	// Expires is zero for a token that lasts until it is revoked.
	Expires time.Time
}

func tokensOf(l *api.TokenList) access.Tokens {
	tokens := access.Tokens{Issued: access.TokenID(l.Issued)}
	for _, t := range l.Tokens {
		tokens.Live = append(tokens.Live, access.FromWire(t))
	}
	return tokens
}

func describeTokens(tokens []access.Token) (described []Token) {
	for _, t := range tokens {
		described = append(described, Token{
			Name: t.Name, Serial: uint64(t.Serial), Rights: Rights(t.Rights), Maker: t.Wire().GetMaker(), MakerUnknown: t.Maker == nil,
		})
		if t.ExpiresMs != 0 {
			described[len(described)-1].Expires = time.UnixMilli(t.ExpiresMs)
		}
	}
	return described
}

// CreateToken returns the text of a new token, for Config.Token. The secret in it is
// drawn here, and only its hash is sent. After ErrOutcomeUnknown the name may be
// taken by a token that no one holds: revoke that, unless somebody else may have taken the name.
func (c *Client) CreateToken(ctx context.Context, name string, rights Rights) (text string, err error) {
	return c.CreateTokenWith(ctx, name, rights, TokenOptions{})
}

// TokenOptions are the rest of a new token.
type TokenOptions struct {
	// ExpiresAfter ends the token by itself, by the nodes' clocks. 0 is never. It must not outlast the token that makes it.
	//
	// It bounds the harm of a leak. It is off because the token's clients stop at that time: set it for a person's
	// token, or one that you rotate (journal/seeing-tenants.md).
	ExpiresAfter time.Duration
}

// CreateTokenWith is CreateToken with options.
func (c *Client) CreateTokenWith(ctx context.Context, name string, rights Rights, o TokenOptions) (text string, err error) {
	if o.ExpiresAfter != 0 && o.ExpiresAfter < time.Second {
		return "", invalid("a token that expires must last for a second at least, not %v", o.ExpiresAfter)
	}
	token := access.Token{Name: name, Rights: access.Rights(rights)}
	skip, secret := uint64(1), ""
	hasHash := func(t *api.Token) bool { return bytes.Equal(t.Hash, token.Hash) }
	lacksIt := func(l *api.TokenList) bool { return !slices.ContainsFunc(l.Tokens, hasHash) }
	err = c.changeTokens(ctx, new(api.Tokens), func(lists []*api.TokenList) (*api.Tokens, error) {
		newest := newestList(lists)
		overtaking := newest.Issued
		if token.AnySerial {
			overtaking = newest.GetLastMade()
		}
		switch {
		case lacksIt(newest) && overtaking >= uint64(token.Serial):
			// This is the first try, or another token got that serial first.
			if token.Serial != 0 && c.runsCluster(newest) {
				skip = min(16*skip, access.MaxSkip)
			}
			token.Serial, token.AnySerial, secret = access.TokenID(newest.Issued+skip), newest.LastMade != nil, rand.Text()
			token.Hash = token.HashOf(c.cluster.ID, access.Text(c.cluster.ID, token.Serial, secret))
		case !slices.ContainsFunc(lists, lacksIt):
			made := newest.Tokens[slices.IndexFunc(newest.Tokens, hasHash)]
			text = access.Text(c.cluster.ID, access.TokenID(made.Serial), secret)
			return nil, nil
		}
		create := token.Wire()
		create.LifetimeMs = uint64(o.ExpiresAfter.Milliseconds())
		return &api.Tokens{Create: create, AnySerial: token.AnySerial}, nil
	})
	if err != nil {
		return "", err
	}
	return text, nil
}

// runsCluster reports whether this client is an admin of the cluster, given the tokens that it may see.
func (c *Client) runsCluster(l *api.TokenList) bool {
	_, own := access.Parse(c.config.Token) // It has none if it shows a node's certificate.
	return own == 0 || slices.ContainsFunc(l.Tokens, func(t *api.Token) bool { return t.Serial == uint64(own) && slices.Contains(t.Admin, "") })
}

// Tokens lists the tokens that this client could revoke, oldest first. It never lists one whose
// revocation has returned, so it fails if the nodes that answer are cut off from most of the cluster.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) { return c.listTokens(ctx, false) }

// UnconfirmedTokens is Tokens, except that nodes without a quorum list those that a recovery could
// keep. Some of those may have been revoked. It takes a node's certificate.
func (c *Client) UnconfirmedTokens(ctx context.Context) ([]Token, error) {
	return c.listTokens(ctx, true)
}

func (c *Client) listTokens(ctx context.Context, unconfirmed bool) (tokens []Token, err error) {
	err = c.changeTokens(ctx, &api.Tokens{Unconfirmed: unconfirmed}, func(lists []*api.TokenList) (*api.Tokens, error) {
		tokens = describeTokens(tokensOf(newestList(lists)).Live)
		return nil, nil
	})
	return tokens, err
}

// newestList relies on creations raising Issued, and revocations shortening the list.
func newestList(lists []*api.TokenList) *api.TokenList {
	return slices.MaxFunc(lists, func(a, b *api.TokenList) int {
		if a.Issued != b.Issued {
			return int(a.Issued - b.Issued)
		}
		return len(b.Tokens) - len(a.Tokens)
	})
}

// changeTokens sends request to all nodes, and gives next the lists of those that
// answer. It sends what next returns in the following round, until that is nil.
func (c *Client) changeTokens(ctx context.Context, request *api.Tokens, next func([]*api.TokenList) (*api.Tokens, error)) error {
	deadline, err := c.begin(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := c.until(ctx, deadline)
	defer cancel()
	// proposed is the serial of the last token that some node may have proposed.
	proposed, why := uint64(0), ""
	// A change takes a listing, a proposal and a look at its outcome, so the first pauses are short.
	for nodes, pause := c.nodes(), time.Millisecond; ; pause = min(2*pause, adminInterval/4) {
		answers := c.askForTokens(ctx, nodes, request)
		// Members that were out of reach would make every round take two seconds.
		if nodes = answers.listers; len(nodes) == 0 || slices.Contains(c.nodes(), nodes[0]) {
			nodes = c.nodes()
		}
		lists, err := answers.lists, answers.refusal
		if err != nil && (why == "" || ctx.Err() == nil) { // A round that is cut short can't say why.
			why = err.Error() + otherFailures(answers.failures, err)
		}
		// A repeat is judged anew, so its refusal says nothing of a proposal that has yet to be committed.
		repeated := request.Create != nil && request.Create.Serial == proposed
		hasReachedIt := func(l *api.TokenList) bool { return !request.AnySerial || l.Issued+1 >= request.Create.Serial }
		if request.Create != nil && (slices.ContainsFunc(lists, hasReachedIt) || answers.anyLost) {
			proposed = request.Create.Serial
		}
		// A node that is behind may refuse a token that the others make.
		refused := errors.Is(err, ErrInvalid) && len(lists) == 0 && !repeated && (proposed == 0 || answers.mostRefused)
		switch ended := errors.Is(err, ErrDenied) || errors.Is(err, ErrClosed); {
		case ended && repeated:
			return unfinishedChange(err)
		case ended || refused:
			return err
		}
		if len(lists) > 0 && ctx.Err() == nil {
			if request, err = next(lists); request == nil {
				return err
			}
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			if request.Create == nil {
				return fmt.Errorf("no node told its tokens (%s): %w", why, ctx.Err())
			}
			return unfinishedChange(ctx.Err())
		}
	}
}

func unfinishedChange(cause error) error {
	return &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: cause, Detail: "not every node has made the change; see the cluster's status"}
}

// tokenAnswers are what the nodes said to one request.
type tokenAnswers struct {
	lists []*api.TokenList
	// listers gave the lists, and absent neither gave one nor denied the caller.
	listers, absent []string
	refusal         error
	failures        map[string]error
	// anyLost is whether a node was sent a creation, and didn't answer. mostRefused is whether most found the request invalid.
	anyLost, mostRefused bool
}

// askForTokens asks the nodes. If none gives a list or denies the caller, it turns to the client's own
// addresses that are no member's, such as a tunnel's, since no node forwards a request about tokens.
func (c *Client) askForTokens(ctx context.Context, nodes []string, request *api.Tokens) tokenAnswers {
	direct, members := c.askEachForTokens(ctx, nodes, request), c.nodes()
	others := slices.DeleteFunc(c.nodesAndSeeds(), func(addr string) bool { return slices.Contains(members, addr) || slices.Contains(nodes, addr) })
	if len(direct.absent) < len(nodes) || len(others) == 0 {
		return direct
	}
	a := c.askEachForTokens(ctx, others, request)
	if len(a.absent) == len(others) && !a.mostRefused {
		direct.anyLost = direct.anyLost || a.anyLost
		return direct
	}
	a.absent, a.anyLost = direct.absent, a.anyLost || direct.anyLost // It is not known which member has answered.
	a.mostRefused = a.mostRefused && !direct.anyLost
	return a
}

func (c *Client) askEachForTokens(ctx context.Context, nodes []string, request *api.Tokens) tokenAnswers {
	results, err := c.awaitAll(ctx, len(nodes), func(i int, done func(clientcore.Result)) clientcore.Op {
		return c.session.Tokens(nodes[i], request, c.now()+adminTimeout, done)
	})
	a, refusals := tokenAnswers{refusal: err, failures: map[string]error{}}, 0
	for i, r := range results {
		if list := r.Response.GetTokens(); list != nil {
			a.lists, a.listers = append(a.lists, list), append(a.listers, nodes[i])
			continue
		}
		a.failures[nodes[i]] = cmp.Or(r.Err, errors.New("its answer has no tokens"))
		if !errors.Is(r.Err, ErrDenied) {
			a.absent = append(a.absent, nodes[i])
		}
		if errors.Is(r.Err, ErrInvalid) {
			refusals++
		}
		if a.refusal == nil || errors.Is(r.Err, ErrInvalid) || errors.Is(r.Err, ErrDenied) {
			a.refusal = r.Err
		}
		a.anyLost = a.anyLost || errors.Is(r.Err, ErrOutcomeUnknown)
	}
	a.mostRefused = 2*refusals > len(nodes)
	return a
}
