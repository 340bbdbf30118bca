package replay

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const (
	// maxUnansweredSubmissions bounds each pipeline at an open-loop rate.
	maxUnansweredSubmissions = 1 << 17
	replyBufferBytes         = 256 << 10
	// replyHeaderBytes holds a reply's time of receipt and the size of its cycle.
	replyHeaderBytes = 8 + 4
)

// submitter is one pipeline of submissions.
type submitter struct {
	run      *run
	pipeline *client.EncodedSubmitter
	// The sender reuses submission, and the pipeline's handlers reuse cycle.
	submission pb.CycleSubmission
	cycle      pb.Cycle
	// replyFile has the final outcomes while the audit is deferred, and is nil otherwise. It has no name.
	replyFile *os.File
	// replyWriter keeps its first error until it is flushed.
	replyWriter *bufio.Writer
	// samples await the recorder, which last got some at recordedAt.
	samples    []outcomeSample
	recordedAt time.Time
}

func (r *run) startSubmitter(api *client.Client) (*submitter, error) {
	s := &submitter{run: r}
	if r.day.DeferAudit {
		file, err := os.CreateTemp(r.options.clusterDirectory, "replies-")
		if err != nil {
			return nil, err
		}
		if err := os.Remove(file.Name()); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		s.replyFile, s.replyWriter = file, bufio.NewWriterSize(file, replyBufferBytes)
	}
	s.pipeline = api.NewEncodedSubmitter(client.PipelineOptions{
		MaxInFlight: max(maxUnansweredSubmissions, r.day.Concurrency),
		// Resending in an open loop would raise the offered rate and hide the refusals.
		ReportOverload: r.day.Concurrency == 0,
	})
	return s, nil
}

func (s *submitter) close() {
	s.pipeline.Close()
	if s.replyFile != nil {
		_ = s.replyFile.Close() // Nothing reads it again.
	}
}

func (s *submitter) sendSubmission(ctx context.Context, sequence int, atMS int64, onResult func()) error {
	r := s.run
	r.day.Pool.FillSubmission(&s.submission, sequence, atMS)
	if s.replyFile == nil {
		r.auditor.ExpectReply(s.submission.SubmissionId, r.startTime.UnixMilli()+atMS)
	}
	submissionID := s.submission.SubmissionId
	return s.pipeline.Send(ctx, &s.submission, func(result *client.EncodedSubmitResult) {
		if err := s.observeResult(result, submissionID, sequence, atMS); err != nil {
			r.fail(fmt.Errorf("decode the result of submission_id=%q: %w", submissionID, err))
		}
		onResult()
	})
}

// observeResult leaves the audit expecting an outcome unless result is one, or is a definite rejection.
func (s *submitter) observeResult(
	result *client.EncodedSubmitResult, submissionID string, sequence int, atMS int64,
) error {
	r, now := s.run, time.Now()
	nowMS := now.UnixMilli()
	if s.replyFile != nil {
		// The recorder needs no legs, and the audit decodes them later.
		if err := s.decodeCycle(result.EncodedCycle, r.options.OnOutcome != nil); err != nil {
			return err
		}
		if s.cycle.Status.IsFinal() && s.cycle.SubmissionId == submissionID {
			s.addSample(r.sampleOutcome(&s.cycle, now))
			s.addReply(result.EncodedCycle, nowMS)
			return nil
		}
		r.auditor.ExpectReply(submissionID, r.startTime.UnixMilli()+atMS)
	}
	var cycle *pb.Cycle
	if result.EncodedCycle != nil {
		if err := s.decodeCycle(result.EncodedCycle, true); err != nil {
			return err
		}
		cycle = &s.cycle
	}
	if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE ||
		cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_IN_DOUBT {
		r.auditor.ObserveSubmission(r.day.Pool.CreateSubmission(sequence, atMS), r.startTime.UnixMilli()+atMS)
	}
	if result.Error != nil {
		r.recorder.recordRejectedSubmission(result.Error.Code, time.Since(r.startTime).Milliseconds()-atMS)
	}
	r.auditor.ObserveReply(submissionID, cycle, nowMS)
	return nil
}

// decodeCycle overwrites s.cycle, which then aliases encoded.
func (s *submitter) decodeCycle(encoded []byte, includesLegs bool) error {
	s.cycle.ResetVT()
	// Decoding merges, so the runs of fields between the legs are decoded one by one.
	for offset := 0; !includesLegs && offset < len(encoded); {
		number, _, size := protowire.ConsumeField(encoded[offset:])
		switch {
		case size < 0:
			return protowire.ParseError(size)
		case number != field.CycleLegs:
			offset += size
			continue
		}
		if err := s.cycle.UnmarshalVTUnsafe(encoded[:offset]); err != nil {
			return err
		}
		encoded, offset = encoded[offset+size:], 0
	}
	return s.cycle.UnmarshalVTUnsafe(encoded)
}

// addSample takes the recorder's mutex once a millisecond at most, because all submitters share it.
func (s *submitter) addSample(sample outcomeSample) {
	s.samples = append(s.samples, sample)
	if sample.receivedAt.Sub(s.recordedAt) >= time.Millisecond {
		s.run.recorder.recordOutcomes(s.samples...)
		s.samples, s.recordedAt = s.samples[:0], time.Now()
	}
}

func (s *submitter) addReply(encodedCycle []byte, receivedAtMS int64) {
	header := binary.LittleEndian.AppendUint64(s.replyWriter.AvailableBuffer(), uint64(receivedAtMS))
	_, _ = s.replyWriter.Write(binary.LittleEndian.AppendUint32(header, uint32(len(encodedCycle))))
	_, _ = s.replyWriter.Write(encodedCycle)
}

// auditDeferredReplies follows the last result.
func (s *submitter) auditDeferredReplies() error {
	s.run.recorder.recordOutcomes(s.samples...)
	if err := s.replyWriter.Flush(); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(s.replyFile, 0, math.MaxInt64), replyBufferBytes)
	var header [replyHeaderBytes]byte
	var encoded []byte
	for {
		if _, err := io.ReadFull(reader, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		receivedAtMS, size := int64(binary.LittleEndian.Uint64(header[:])), int(binary.LittleEndian.Uint32(header[8:]))
		encoded = slices.Grow(encoded[:0], size)[:size]
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return err
		}
		if err := s.decodeCycle(encoded, true); err != nil {
			return err
		}
		s.run.auditor.ExpectReply(s.cycle.SubmissionId, receivedAtMS)
		s.run.auditor.ObserveReply(s.cycle.SubmissionId, &s.cycle, receivedAtMS)
	}
}
