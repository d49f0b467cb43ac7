package web_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"example.com/tidegate/internal/web"
)

func TestTheDashboardNeedsOnlyItsOwnFiles(t *testing.T) {
	mux := http.NewServeMux()
	web.Mount(mux)
	references := regexp.MustCompile(`(?:src|href)="([^"#]+)"|from "\./([^"]+)"`)
	seen := map[string]bool{"/data:,": true}
	var fetch func(path string)
	fetch = func(path string) {
		if seen[path] {
			return
		}
		seen[path] = true
		answer := httptest.NewRecorder()
		mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
		if answer.Code != http.StatusOK || !strings.HasPrefix(answer.Header().Get("Content-Security-Policy"), "default-src 'self'") {
			t.Errorf("%s: status %d, headers %v", path, answer.Code, answer.Header())
		}
		for _, match := range references.FindAllStringSubmatch(answer.Body.String(), -1) {
			if match[1] != "" {
				fetch("/" + match[1])
			} else {
				fetch("/static/" + match[2])
			}
		}
	}
	fetch("/")
	if !seen["/static/vendor/uPlot.iife.min.js"] || !seen["/static/incident.js"] {
		t.Errorf("reached only %v", seen)
	}
}
