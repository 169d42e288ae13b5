package input

import (
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
)

// ReadPEM reads a file of certificates or keys, and returns its blocks in canonical form.
func ReadPEM(path string) ([]byte, error) { return readFile(path, PEM) }

// PEM returns the blocks of a PEM file in canonical form. Package pem skips in silence a
// block that doesn't start its own line, as after `cat a.crt b.crt` or in YAML, and one that is
// damaged. Here the first kind is read, and the second is an error.
func PEM(data []byte) ([]byte, error) {
	text, err := Text(data)
	if err != nil {
		return nil, err
	}
	const begin = "-----BEGIN "
	var blocks []byte
	for i, part := range strings.Split(string(text), begin)[1:] {
		lines := strings.Split(begin+part, "\n")
		for j := range lines {
			lines[j] = Trim(lines[j])
		}
		block, _ := pem.Decode([]byte(strings.Join(lines, "\n")))
		if block == nil {
			return nil, fmt.Errorf("its PEM block %d is damaged or cut short: copy the file again", i+1)
		}
		blocks = append(blocks, pem.EncodeToMemory(block)...)
	}
	if blocks == nil {
		return nil, errors.New("it has no certificate or key in PEM, which starts with a line -----BEGIN")
	}
	return blocks, nil
}
