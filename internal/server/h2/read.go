package h2

import (
	"errors"
	"time"

	"golang.org/x/net/http2"
)

const errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

// read handles frames until there is an error. If that is an http2.ConnectionError, the client should be told of it.
func (c *Conn) read() error {
	for ; ; c.greeted = true {
		first := !c.greeted
		c.input.between = !c.timed && c.plain.Buffered() == 0
		header, err := c.in.ReadFrameHeader()
		switch {
		case errors.Is(err, http2.ErrFrameTooLarge):
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		case err != nil:
			return err
		case first && header.Type != http2.FrameSettings:
			return errProtocol
		}
		frame, err := c.in.ReadFrameForHeader(header)
		if first {
			c.setReadDeadline(time.Time{})
		}
		if err == nil {
			err = c.handle(frame)
		} else if bad, ok := errors.AsType[http2.StreamError](err); ok {
			err = c.handleMalformed(header, bad.Code)
		}
		if err != nil {
			return err
		}
	}
}

func (c *Conn) setReadDeadline(t time.Time) {
	c.timed = !t.IsZero()
	c.socket.To.SetReadDeadline(t)
}

// lockForFrame takes the lock once there is room for whatever a frame may make the connection send. So a client that
// sends pings, settings or bad requests, and never reads, only fills its own socket.
func (c *Conn) lockForFrame() {
	c.mu.Lock()
	if len(c.out) >= readerRoom {
		c.mu.Unlock()
		c.beforeWaiting()
		c.mu.Lock()
		for len(c.out) >= readerRoom && !c.ending {
			c.emptied.Wait()
		}
	}
	c.reading, c.heard, c.pinged = true, c.now, false
}

func (c *Conn) handle(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		c.block.begin(f)
		if !f.HeadersEnded() {
			c.setReadDeadline(time.Now().Add(c.config.RequestTimeout))
		}
		return c.handleFragment(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame: // the Framer has checked that it follows its HEADERS
		if f.HeadersEnded() {
			c.setReadDeadline(time.Time{})
		}
		return c.handleFragment(f.HeaderBlockFragment(), f.HeadersEnded())
	}

	whole, err := c.handleOther(frame)
	if whole.to != nil {
		whole.to.Body(whole.body, nil)
	}
	return err
}

// handleOther, like all that handle a frame, unlocks even in a panic. Whoever has an answer would otherwise wait for ever.
func (c *Conn) handleOther(frame http2.Frame) (whole collected, err error) {
	c.lockForFrame()
	defer c.unlockAndPace()
	c.allowance--
	if c.ending {
		return whole, nil
	}
	if data, ok := frame.(*http2.DataFrame); ok {
		return c.handleData(data)
	}
	return whole, c.handleControl(frame)
}

// handleMalformed is for a frame that the Framer holds against its stream alone.
func (c *Conn) handleMalformed(header http2.FrameHeader, code http2.ErrCode) error {
	c.lockForFrame()
	defer c.unlockAndPace()
	if header.Type == http2.FrameHeaders || c.neverOpened(header.StreamID) { // headers that are skipped would spoil the next ones
		return errProtocol
	}
	c.allowance--
	c.reset(header.StreamID, code)
	return nil
}

// Frames that neither begin a request nor bring its body, such as pings, settings and resets, are chatter. A connection
// has an allowance of them, which grows with its useful frames in both directions. Beyond that, one is read in each
// chatterGap, so a flood of them takes next to none of the processor.
const (
	firstAllowance  = 100
	allowanceEach   = 4
	bytesPerChatter = 256 // of an answer, since a client may open two windows for each piece that it reads
	chatterGap      = 4 * time.Millisecond
)

func (c *Conn) noteUsefulFrame(bytes int) {
	c.allowance = min(c.allowance+allowanceEach+bytes/bytesPerChatter, firstAllowance+allowanceEach*c.config.Streams)
}

func (c *Conn) unlockAndPace() {
	spent := c.allowance < 0
	c.allowance = max(c.allowance, 0)
	if c.unlock(); spent {
		c.beforeWaiting()
		time.Sleep(chatterGap - time.Since(c.lastPaced))
		c.lastPaced = time.Now()
	}
}

func (c *Conn) neverOpened(id uint32) bool { return id > c.lastSeen || id%2 == 0 }

// reset ends a stream, which may be closed already, and tells the client.
func (c *Conn) reset(id uint32, code http2.ErrCode) {
	if c.ending {
		return
	}
	c.lastReset = max(c.lastReset, id)
	c.out.control(http2.FrameRSTStream, 0, id, uint32(code))
	if s := c.streams[id]; s != nil {
		s.close()
	}
}

func (c *Conn) handleFragment(fragment []byte, last bool) error {
	b := &c.block
	if err := b.decode(fragment, last); err != nil || !last {
		return err
	}
	s, whole, err := c.handleHeaders(b)
	switch {
	case whole.to != nil:
		whole.to.Body(whole.body, nil)
	case s == nil:
	case b.oversized():
		c.handler.Oversized(s, &b.request)
	default:
		c.handler.Open(s, &b.request)
	}
	if s != nil && s.memory == nil {
		s.limitUncharged()
	}
	b.forget()
	return err
}

// handleHeaders returns the stream that a block of headers opens, or the body that it completes as its trailers, or neither.
func (c *Conn) handleHeaders(b *headerBlock) (opened *Stream, whole collected, err error) {
	c.lockForFrame()
	defer c.unlockAndPace()
	c.allowance--
	id := b.stream
	switch s := c.streams[id]; {
	case c.ending:
	case id%2 == 0:
		err = errProtocol
	case id > c.lastSeen:
		opened = c.open(b)
	case s == nil && b.pseudo == 0 && id <= c.lastReset: // trailers that may have crossed a reset
	case s == nil && id == c.lastSeen:
		err = http2.ConnectionError(http2.ErrCodeStreamClosed)
	case s == nil:
		err = errProtocol
	case s.requestEnded:
		c.reset(id, http2.ErrCodeStreamClosed)
	case !b.endsStream || b.pseudo != 0 || b.malformed || b.oversized():
		c.reset(id, http2.ErrCodeProtocol)
	default:
		whole = s.receive(nil, true)
	}
	return opened, whole, err
}

func (c *Conn) open(b *headerBlock) *Stream {
	c.lastSeen = b.stream
	c.noteUsefulFrame(0) // even a bad request must not slow a connection that a load balancer shares out
	switch {
	case b.malformed || !b.oversized() && !b.complete():
		c.reset(b.stream, http2.ErrCodeProtocol)
		return nil
	case c.retired || c.active >= c.config.Streams:
		c.reset(b.stream, http2.ErrCodeRefusedStream)
		return nil
	case c.shed(b):
		return nil
	}
	c.lately, c.used = c.lately+1, c.now+1
	c.offerTable()
	s := newStream(c, b)
	c.streams[s.id], c.lastBegun = s, s.id
	c.active++
	return s
}

func (c *Conn) handleData(f *http2.DataFrame) (whole collected, err error) {
	if c.unreturned += f.Length; c.unreturned >= connWindow/16 {
		c.out.control(http2.FrameWindowUpdate, 0, 0, c.unreturned)
		c.unreturned = 0
	}
	data := f.Data()
	if len(data) > 0 {
		c.allowance++
	}
	if c.config.BodyRead != nil {
		c.config.BodyRead(len(data))
	}
	switch s := c.streams[f.StreamID]; {
	case c.neverOpened(f.StreamID):
		err = errProtocol
	case s == nil && f.StreamID <= c.backlog.lastShed:
	case s == nil || s.requestEnded:
		c.reset(f.StreamID, http2.ErrCodeStreamClosed)
	case s.unreturned+int32(f.Length) > streamWindow:
		c.reset(s.id, http2.ErrCodeFlowControl)
	case s.missing >= 0 && int64(len(data)) > s.missing:
		c.reset(s.id, http2.ErrCodeProtocol)
	default:
		s.unreturned += int32(f.Length)
		whole = s.receive(data, f.StreamEnded())
	}
	return whole, err
}

func (c *Conn) handleControl(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.handleSettings(f)
		}
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(f.StreamID, int64(f.Increment))
	case *http2.PingFrame:
		switch {
		case !f.IsAck():
			c.out.ping(http2.FlagPingAck, f.Data)
		case c.warning != nil && f.Data == warningPing:
			c.retire()
		default:
			c.noteEcho(f.Data)
		}
	case *http2.RSTStreamFrame:
		if c.neverOpened(f.StreamID) {
			return errProtocol
		}
		if s := c.streams[f.StreamID]; s != nil {
			s.close()
		}
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return errProtocol
		}
	case *http2.GoAwayFrame:
		c.retire()
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// maxSettings is far more than one frame has any use for.
const maxSettings = 100

func (c *Conn) handleSettings(f *http2.SettingsFrame) error {
	if f.NumSettings() > maxSettings {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	before := c.streamsWindow
	err := f.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			c.streamsWindow = int64(setting.Val)
		}
		if setting.ID == http2.SettingHeaderTableSize && (c.shrunk || setting.Val < headerTableBytes) {
			c.tableEncoder().SetMaxDynamicTableSize(setting.Val)
			c.shrunk = true
			clear(c.known)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	c.out.control(http2.FrameSettings, http2.FlagSettingsAck, 0)
	if c.streamsWindow > before {
		c.allowance -= len(c.streams)
		for _, s := range c.streams {
			if s.window() > maxWindow {
				return http2.ConnectionError(http2.ErrCodeFlowControl)
			}
			s.queue()
		}
		c.sendQueued()
	}
	return nil
}

func (c *Conn) handleWindowUpdate(id uint32, more int64) error {
	switch s := c.streams[id]; {
	case id == 0:
		if c.window += more; c.window > maxWindow {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	case c.neverOpened(id):
		return errProtocol
	case s == nil:
	case s.window()+more > maxWindow:
		c.reset(id, http2.ErrCodeFlowControl)
	default:
		s.credit += more
		s.queue()
	}
	c.sendQueued()
	return nil
}
