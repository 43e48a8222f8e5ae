package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// maxAttemptCount is low, because the callers log a failure and retry.
	maxAttemptCount = 3
)

// bucketStore needs a service that supports `If-None-Match: *` in PutObject.
// Each upload has a checksum, without which a bucket with Object Lock refuses it.
type bucketStore struct {
	client *minio.Client
	bucket string
	prefix string
}

// openBucket takes s3://BUCKET/PREFIX?endpoint=URL&region=NAME&credentials=environment|iam.
func openBucket(location string) (Store, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.User != nil {
		// The text may hold a secret.
		return nil, errors.New("the location is no valid s3://BUCKET/PREFIX?endpoint=URL&region=NAME without credentials")
	}
	if err := s3utils.CheckValidBucketName(parsed.Host); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", parsed.Host, err)
	}
	parameters := parsed.Query()
	for name := range parameters {
		if !slices.Contains([]string{"endpoint", "region", "credentials"}, name) {
			return nil, fmt.Errorf("the location has the parameter %q, expected endpoint, region or credentials", name)
		}
	}
	endpoint, err := url.Parse(cmp.Or(parameters.Get("endpoint"), defaultEndpoint))
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || len(endpoint.Path) > 1 {
		return nil, fmt.Errorf("endpoint is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", parameters.Get("endpoint"))
	}
	options := &minio.Options{Secure: endpoint.Scheme == "https", Region: parameters.Get("region"), MaxRetries: maxAttemptCount}
	if options.Creds, err = selectCredentials(parameters.Get("credentials")); err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = 0
	options.Transport = &progressTransport{next: transport, timeouts: map[requestKind]time.Duration{}}
	client, err := minio.New(endpoint.Host, options)
	if err != nil {
		return nil, fmt.Errorf("endpoint: %w", err)
	}
	return &bucketStore{client: client, bucket: parsed.Host, prefix: parsed.Path}, nil
}

// selectCredentials has no chain of providers, so that only an explicit choice contacts a metadata service.
func selectCredentials(source string) (*credentials.Credentials, error) {
	switch source {
	case "", "environment":
		if os.Getenv("AWS_ACCESS_KEY_ID") == "" || os.Getenv("AWS_SECRET_ACCESS_KEY") == "" {
			return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add credentials=iam to the location")
		}
		return credentials.NewEnvAWS(), nil
	case "iam":
		return credentials.NewIAM(""), nil
	}
	return nil, fmt.Errorf("credentials is %q, expected environment or iam", source)
}

func (b *bucketStore) getKey(name string) string { return path.Join("/", b.prefix, name)[1:] }

func (b *bucketStore) convertError(name string, err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	if err != nil {
		return fmt.Errorf("s3://%s/%s: %w", b.bucket, b.getKey(name), err)
	}
	return nil
}

func (b *bucketStore) CreateObject(ctx context.Context, name string, content []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.bucket, b.getKey(name), bytes.NewReader(content), int64(len(content)), options)
	return b.convertError(name, err)
}

func (b *bucketStore) WriteObject(ctx context.Context, name string, content io.Reader, size int64) error {
	_, err := b.client.PutObject(ctx, b.bucket, b.getKey(name), content, size, minio.PutObjectOptions{SendContentMd5: true})
	return b.convertError(name, err)
}

func (b *bucketStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, b.getKey(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, b.convertError(name, err)
	}
	return responseBody{content}, nil
}

var errInterruptedResponse = errors.New("the connection ended before the object did")

// responseBody keeps a reader from taking a broken connection for a truncated object.
type responseBody struct {
	io.ReadCloser
}

func (r responseBody) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errInterruptedResponse
	}
	return byteCount, err
}

func (b *bucketStore) ListObjects(ctx context.Context, directory, afterName string) (names []string, _ error) {
	for name, err := range b.VisitObjects(ctx, directory, afterName) {
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

var errUnorderedListing = errors.New("the service does not list the objects in ascending order from start-after, which an archive needs")

func (b *bucketStore) VisitObjects(ctx context.Context, directory, afterName string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for object, err := range b.VisitVersions(ctx, directory, afterName) {
			if !yield(object.Name, err) {
				return
			}
		}
	}
}

func (b *bucketStore) VisitVersions(ctx context.Context, directory, afterName string) iter.Seq2[ObjectVersion, error] {
	options := minio.ListObjectsOptions{Prefix: b.getKey(directory) + "/", Recursive: true}
	if afterName != "" {
		options.StartAfter = options.Prefix + afterName
	}
	return func(yield func(ObjectVersion, error) bool) {
		previousKey := options.StartAfter
		for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			if object.Err == nil && object.Key < previousKey {
				object.Err = errUnorderedListing
			}
			if object.Err != nil {
				yield(ObjectVersion{}, b.convertError(directory, object.Err))
				return
			}
			version := ObjectVersion{Name: object.Key[len(options.Prefix):], Version: fmt.Sprint(object.Size, " ", object.ETag)}
			if object.Key != previousKey && !yield(version, nil) {
				return
			}
			previousKey = object.Key
		}
		// The iterator ends silently with ctx.
		if err := ctx.Err(); err != nil {
			yield(ObjectVersion{}, err)
		}
	}
}

// ShareObjects does nothing, because the bucket's policy applies to all objects.
func (b *bucketStore) ShareObjects(context.Context, ...string) error { return nil }

func (b *bucketStore) RemoveObjects(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := b.client.RemoveObject(ctx, b.bucket, b.getKey(name), minio.RemoveObjectOptions{}); err != nil {
			return b.convertError(name, err)
		}
	}
	return nil
}
