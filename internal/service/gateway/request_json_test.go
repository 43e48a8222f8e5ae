package gateway

import (
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestUnknownEnumNameIsRefusedAndUnknownFieldIgnored(t *testing.T) {
	for text, expectedError := range map[string]string{
		`{"compare":[{"result":"NOT_EQUAL"}],"retry":{"result":"x"}}`:             "",
		`{"compare":[{"result":"NOT_EQUALS"}]}`:                                   `result is "NOT_EQUALS"`,
		`{"retry":1,"success":[{"requestTxn":{"compare":[{"target":"lease"}]}}]}`: `target is "lease"`,
		`{"failure":[{"request_range":{"sortOrder":"down"}}]}`:                    `sortOrder is "down"`,
	} {
		var request etcdserverpb.TxnRequest
		err := marshaler.NewDecoder(strings.NewReader(text)).Decode(&request)
		if expectedError == "" && (err != nil || request.Compare[0].Result != etcdserverpb.Compare_NOT_EQUAL) {
			t.Errorf("%s gave %v and the error %v, expected its compare", text, &request, err)
		} else if expectedError != "" && (err == nil || !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("%s gave the error %v, expected %s", text, err, expectedError)
		}
	}
}

func TestNestedListsCountAsElements(t *testing.T) {
	if _, err := countObjects([]byte(`{"unknown":` + strings.Repeat("[", maxCommaCount+1))); err == nil {
		t.Error("the lists were accepted")
	}
}
