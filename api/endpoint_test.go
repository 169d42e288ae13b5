package api

import "testing"

func TestOnlyAnEndpointThatNobodyCouldCallIsRefused(t *testing.T) {
	for _, good := range []string{"", "10.0.0.7:8080", "[::1]:80", "db", "db:0", "db:http", "https://db.example/x", "unix:///run/db", "room 5"} {
		if err := CheckEndpoint(good); err != nil {
			t.Error(err)
		}
	}
	for _, bad := range []string{":8080", "0.0.0.0", "::", "[::]", "[::%eth0]:80", "0.0.0.0:80", "[::]:80", "http://0.0.0.0/", "http://:80", "db:80\r", " db:80", "db:65536"} {
		if CheckEndpoint(bad) == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
